# One budget for the heap

## The problem

Each buffer had a bound, and nobody owned their sum. The fractions came to 110% of the heap, before a dozen fixed limits of 16 to 48 MiB, some for each shard or peer.
`checks/large-batches/full-heap.py` fills them together. All three nodes of 384 MiB died.

## Options

| Option | Verdict |
| --- | --- |
| Fixed parts that add up to 80% | Weighed on paper. Beside the queries' half, twenty buffers would divide 115 MiB, and one large parse takes 100. Idle nodes would refuse what they now take. |
| Go only by the collector's figures | After a young collection they include old garbage, so sound nodes would refuse. The simulator has none. |
| **Count what each holds, and lend what is free** | Chosen. Each keeps its old bound until the sum nears a line. |

`HeapUse` is the table. A use has an assured part, a most and a rank. Readers stop at 70% of the heap, the live path at 75% and queries at 80%, so a lower rank never takes a higher one's last room.
Caches count as free for the others, and are trimmed on their loop as soon as that room is taken. Counting them would have refused snapshots on every node whose caches are full, which is the usual state.

What a member must store, the index and the roster, is counted but not refused by the sum. Its bounds still go by the trio's smallest heap, since members reason about each other's refusals.

## Counting was not enough

With counts alone, one node of three still died, at 276 MiB counted. Two dumps showed why:

- 64 columns of just over half a region took a whole one each: 97 MiB for a batch that we had put at 60. Such waste came to 39 MiB.
- 15 MiB of spare blocks for bodies, and a fetched table of 33 MiB.

We mended the first two. But estimates will always miss something, so `UncountedHeap` listens for full collections, of which that node had had 35. What one finds beyond the counts becomes a use like the others, and halves every 20 s.
In the runs since, it reached 80 to 110 MiB, a good part of it what every node holds.

## Figures

One run each, on a busy machine. In all that finished, every window of the sound probe was right.

| | Before | Counts alone | Now |
| --- | --- | --- | --- |
| `full-heap.py`, 384 MiB | Three nodes died | One died | None; at most 304 MiB counted |
| The same, 256 MiB | | | None; at most 199 MiB |
| The same, restarted with six shards | | | None; at most 216 MiB |
| `flood.py`: 48 batches of 29 MiB | All saved | | All saved |

While the queries held 44% of the heap or more, every batch of 29 MiB got 429, and a fifth to two fifths of those of 1 MB did under the full load.

## Loans

A large parse could not get its room beside large queries. Letting it borrow unused shares cured the first case that was found, and `full-heap.py` then lost a node in two runs of three.

We blamed the borrowing, and 75 MiB that every node was thought to hold. Heap dumps showed other causes:

| Found | Change |
| --- | --- |
| The parse that ended the node took 126 MiB, and counted for 77, since its estimate was cut off at a third of the heap. | It is counted column by column. |
| 68 MiB of that were columns which a finished task still referred to, while the trio stamped a copy of the batch. | They are let go first, and the copy counts. |
| A query that read one column of that batch asked for 100 MiB, and stayed paused. | Unread columns take no room, so it asks for 30. |
| What every node holds is under 20 MiB. Another 20 were [texts in idle buffers](bugs/idle-buffers-keep-long-texts.md). | Those are let go. |

Reading the code showed three more. A share that had been lent could still be claimed by its owner. A loan counted twice against the queries, so reading a table could pause one.
And a paused query's room was given away at once, though its state went only after the task that had taken the room.

Parses, exports and readings of tables are now the rank `LOAN`. They go by what is really held, up to 75% of the heap. While one lasts, no share takes that sum past 80%.

| If a parse still has no room | Verdict |
| --- | --- |
| Refuse it | Its site waits five minutes, and the batch is never saved. |
| Keep room for the largest parse | It would be half of the smallest heap, idle on nearly every node. Not built. |
| Let it wait with a claim that lowers every limit | Small batches would get 429 for a large one that may never fit. Not built. |
| **Pause queries, if that is enough** | Chosen. It first waits half a second, in case another loan ends. |

The bodies' assured share now holds one body of 16 MiB, which could otherwise be refused before it came to the parse.

## What is left

- Frames that wait to be rendered, half-received messages, the catalog and the planner are seen only by a full collection. A sudden great deal of them could come before the others have given way.
- A parse counts for no more than the queries can give up, and an export's line for a third of the heap, so that an idle node refuses neither. The worst shapes take more than that of 256 MiB, and rely on the last quarter.
- An empty buffer of replies, parcels or table changes takes one item of any size, and each peer's messages get a MiB or two whatever the sum.
