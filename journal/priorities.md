# Priorities: nothing may hurt the main query

## The problem

Three nodes on two cores ran `anomalies` at 400,000 rows/s, and one neighbour at a time was added.

| Neighbour | Then | Why |
| --- | --- | --- |
| `COUNT(DISTINCT target)` by source over an hour | Every node died of a full heap, at each start | Listing a tally copies its entries twice, which no meter saw, and the JVM was told to exit at the first failed allocation |
| 197 small queries in one script | `anomalies` was stopped for good | The [victim](query-memory.md) was "the newest that matters", and none of them mattered alone |
| A scan of random addresses, with 4 GiB heaps | `anomalies` was stopped for good | A fixed limit of 128 MiB, with 2 GiB free |
| 2,000 consoles replaying | Live windows and receipts took 17 s | Each replay got 64 windows of the loop in turn, and so did a live window |
| A Java function that allocates by a row's value | All nodes died, at each start | The same exit |

The common fault was that a node had no idea which query mattered, and only one answer, which was final.

## Pausing is local

A pause could be a catalog change, obeyed by every node. But memory runs out within one window, and the placer may be away, so the node must be able to act
alone anyway. And it needed almost no new mechanism: a replica that drops its state and starts again later is a replica that has restarted, and consumers
already ask for the windows that they lack. So a pause has no gap, and a twin with room hides it altogether. The placer only copies the reason into the catalog,
for consoles, and turns a pause that has cost an hour into a stop, since it holds every trio's input. It first went by the whole lag, which stopped queries that were paused for a moment
while they caught up after a long outage.

Two things had to change around it. A paused node answers when asked, or its consumers call a stand-in and the same load moves next door. And replacing a paused
query cuts at the paused window: the usual end, three seconds ahead, would never have been reached.

## A protected query that doesn't fit

| Option | Verdict |
| --- | --- |
| Spill operators' tables to disk | Not built. Every operator would need a second form, for a case that should last a minute. |
| Lift the fixed limits, and split | Built. It is enough for the scan. |
| More slices than fit, taking turns | Built, as a rule for choosing the victim: among large protected partitions, the one that is furthest ahead. |

The last is spilling by other means: a slice's state is its retained input, and its output waits in the spool. The lowest window always wins, so there is progress.
It is slow, since every turn replays the history. It has run only in the simulator, with 8 MiB heaps. A first try there with 5 MiB never finished, because one window of
a site stage filled the node, and site stages can't be split.

## CPU: three tries

The distinct count, at 400,000 rows/s. One run each, on a machine that other work kept busy. No node died in any.

| | `anomalies` on time | Worst window |
| --- | --- | --- |
| Alone | 100% | 0.6 s |
| The scheduler's priorities, and pausing under overload | 90%, 89% | 4.5 s, 3.3 s |
| Also: a stage that costs over 50 ms a window runs in the metered background | 82%, 50% | 3.8 s, 4.4 s |
| Also: background threads are 8 steps nicer | 100% | 1.8 s |

I expected strict priorities to be enough, and then the background's budget. A profile by thread showed why not. Of the 200% that two cores have, the three loops took 50,
the compilers 45 for the new query's code, and its workers 70, against a budget of 45. Each node believed that it had both cores to itself, and a task that runs
for half a second is charged only when it ends. A scheduler inside one process sees neither the compilers nor its neighbours, and the kernel sees both. Niceness is
inherited by new threads and can't be undone, so background work has its own pool, and a third thread starts whatever follows it. The second step alone gained nothing, but it is what
sends the work to those threads.

With 197 cheap queries and a hundredfold jump in load, the queries' own priority was the trouble: 94% on time, and 4.2 s, since pausing took four seconds to begin. So every unprotected
query's threads are now nicer, and half of the queries go at each step. That gave 100% and 1.8 s. In all but that last run the `braid` commands shared the nodes' two cores, which made the others worse.

A protected query's catch-up runs at the priority of ordinary queries, not in the background. A site stage has one track for old windows, so a starved task there would hold up one that a console needs.

Pausing for CPU needs two signs: a full machine, *and* live work or ingest that is slow. By load alone, a machine that other programs keep busy would pause
cheap queries and never resume them. For the same reason the old refusal of any query while half of the nodes were 80% busy is gone. A script is now refused only if its
site stages, at the measured cost of those that run, exceed the time that is left.

## A restart on full cores

A cold node's compilers and backlog fill its cores, so it paused nearly every unprotected query. It then let them back as warily as after a real overload: one each 30 s on a busy machine.
With a short retention the pause also became a stop. `scenarios/neighbours/restart.yaml` kills a trio with 13 such queries for about 10 s. The machine was shared, and these are single runs.

| | `anomalies` on time again | The newest query on time again | Its worst window |
| --- | --- | --- | --- |
| Before | 17 s after the kill | 95 s | 95 s |
| A node pauses nothing in its first minute | 26 s | 53 s | 29 s |
| **It pauses, and lets queries back quickly** | 14 s, 15 s | 39 s, 40 s | 42 s, 43 s |

I expected the second to win, since a pause throws state away. But the protected query paid for it, and the rest were on time later too.
A quarter now return after 3 calm seconds, and twice as many at each step. Only a return that brings the overload back to a warm node doubles that wait, up to 30 s. The 197 queries at a hundredfold load still left `anomalies` on time, with a worst window of 1.6 s.

## Memory

Exiting at the first failed allocation had turned every large array into a dead node. Now the error is caught where the work runs: an operator's pauses its stage, and a function's stops
its query. An error on any other thread still ends the process, which first writes down the likeliest query: a function that is running, or else the largest
that is not protected. A shutdown hook does the same for `System.exit`. A marker on disk around every call would also have caught a crash of the JVM, but would blame an
innocent query whenever a node was killed in the middle of one.

Still not counted: a snapshot in the making, a table's compaction, and whatever a function keeps.

## Replays

A subscription that is over 16 windows behind waits for turns: eight reads at a time, and three units of rest for each of work. Windows that have been read go out before more are
read, which also bounds the memory.

## Result

`scenarios/neighbours/` and `checks/neighbours/`, one run each, with the nodes on two cores.

| Neighbour | `anomalies` on time | Worst window | The neighbour |
| --- | --- | --- | --- |
| The distinct count | 100% | 1.8 s | Paused |
| 197 queries in one script | 100% | 0.5 s | Refused |
| The same, admitted at a hundredth of the load | 100% | 1.8 s | 175 to 193 paused on each node |
| The scan, 157,000 rows/s over 8 million prefixes | All from second 6 on | 4.7 s, while the nodes warmed up | Nothing paused. The run had no anomalies to compare, so the scenario now has skew. |
| 2,000 consoles replaying a minute again and again, 1.3 GB in 25 s | 100% | 0.4 s | None refused |
| A function that allocates by a row's value | 100% | 0.7 s | Stopped, and no node died |
| One that calls `System.exit`, and one that hoards | Not timed | | Each node died once, and the query was stopped |

**Still open.** After the 197 were admitted and paused, three exports timed out: they queue in the background behind the catch-up of resumed queries. Letting only one such task for each core
wait there made a replica's catch-up across an ocean two seconds slower in the virtual world, and was taken back.

## The rules, as built

A query is `low`, `normal` or `protected`. Those of the cluster file begin as protected, the rest as normal, and an admin changes that with
`braid query priority`. When a node runs short, it **pauses** the least important work: the lowest priority, and within that the newest query,
since the others did fit without it. A paused query loses nothing. It goes on from the window where it paused, and its consoles are told
`paused_because` meanwhile. Each node decides for itself, so a twin that has room keeps the query on time.

**Memory.** All queries on a node share half of its heap, and runners report what they hold as they grow. When the sum passes the limit, a stage drops
its state and waits. The placer splits it over more nodes, unless the query is under ten minutes old and so never fitted. A stage that inherits a table doesn't count as new. If it can be split no further, it moves to a node with room.
Otherwise the node tries it again when there is room, with a growing backoff.

**CPU.** Protected queries get the cores first. Among the others, a stage that needs over 50 ms a window gives way to cheaper ones. It runs in the background while it is far behind, for its first window, and if it needs over half a second. If the machine is full
and live work is slow all the same, the node pauses half of the unprotected work each second, and lets it back step by step when all is calm.

**A protected query is never stopped for its size.** The engine's fixed limits don't bind it, and every other query
gives way before it does. If it still doesn't fit, its stage is split, into more slices than the nodes can hold at once if need be. Those take turns,
the one that is furthest behind first. Each turn replays the stage's history, so windows are very late until the load has passed.
If a node runs out of memory all the same, it blames a query that calls a Java function, or one that was at work with over an eighth of the heap and isn't protected.

Replays to consoles share a quarter of a node's loop, however many there are. Nothing that is live waits for them.
