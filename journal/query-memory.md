# Stopping a query before it kills a node

## The problem

The engine's limits are per operator and depend only on the rows, so that twins agree. But they allow 128 MiB a table and
512 MiB of history, and a node usually has 384 MB. A query such as a ten-minute sliding window by target could fill the
heap first. The node would exit, then its twin, then each replacement, taking ingest and other queries with them.

## Options

Lower fixed limits were not built: they would still not add up over operators and queries, and would waste a large heap.
Checking the state's size between windows was not built either, since one window's groups can be the whole problem.

So each runner reports an estimate of its heap every 1,024 rows to one budget for the node. A stop gives no wrong answer,
so replicas need not agree on it. The heap's size is handed in, and the simulator always says 384 MiB. The estimate is
not the weight that the fixed limits use. A text key counts 100 bytes more than its characters, a window's tables count
twice for growth and sorting, and a packed window of over 512 KiB counts as the whole heap regions that it takes.

## Whom to stop

Three real nodes with 384 MB heaps ran Lanternet's queries at 100,000 rows a second, spread nearly evenly over 120,000
prefixes. Two ten-minute sliding queries were then created in turn, one by target and one by two texts with a distinct
count. One run each, on a busy machine:

| Rule | Costly queries | Lanternet's queries | Most heap after any collection |
| --- | --- | --- | --- |
| A third of the heap; stop the largest | Stopped at 50 to 79 MiB | **`anomalies` was stopped too**, at 43 MiB | 181 MB |
| Half; stop one with over half of that, or else the newest that matters | Stopped at 109 to 147 MiB | Every window arrived | 382 MB, and 202 MB after compacting |

"Stop the largest" sounded fair and was wrong. On one node the sum passed the limit while the newcomer was still smaller
than `anomalies`. With no giant to blame, the cause is the query that came last. Tiny ones are passed over, because
stopping them frees nothing.

No node died in either run. Half is as far as it can go: the busiest node needed two full collections, and paused for up
to 245 ms, in the moments when a costly query was at its largest.

## Splitting instead of stopping

On 462 nodes a quick rise of load took a region stage of `anomalies` past its 512 MiB of history, and the query was stopped, while the
placer was splitting other zones at 30 s each ([scale](scale.md)).

| Option | Verdict |
| --- | --- |
| A higher limit, or an earlier split | Not built. A quicker rise would win the race again. |
| History on disk | Not built. Operators do no I/O, and a window's tables have limits too. |
| **The replica drops its state, and the placer splits at once** | Chosen. The heap is safe at the same moment as before, and slices give the same bytes. |

The new slices serve before they have caught up, since the old ones have nothing to offer. A query in its first ten minutes is still
stopped: it never fitted, and splitting would only let it fill more heaps. A placer of the last release reads the report as a failure, and stops the query.

Two things were wrong at first. The placer put several slices on one node, which made no room, so it now spreads those of such a split.
And new slices that joined beside the old ones could pass a node's limit themselves. Such a move is now called off.

Twelve real nodes with 224 MB heaps went from 24,000 to 240,000 rows/s at once, over 3 million prefixes (`scenarios/surge.yaml`).
At 79992af the query was stopped. Now the stage ran as four slices 3 s after its replicas gave up, and no window was missing. In two runs the worst
took 4.4 and 4.3 s. Both had a second such split a minute later, when an ordinary split to six slices crowded the four out.
Those runs compared only the last five windows with the oracle. A third, at 6c9b9df on a busy machine, compared all of them: they were exact, and the worst took 8.5 s.

**Still open.** Ordinary splits and moves can put two slices on one node. In the simulator that stopped a query at the most slices allowed,
although it survived a higher load, where the split was made at once. A penalty of 60 ms for it changed nothing there, and was left out.

## Not counted

What users' Java functions allocate, a snapshot while it is taken or loaded, and a frame while it is divided among slices,
which has the fixed limit of 128 MiB.
