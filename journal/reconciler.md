# One reconciler, and a catalog that changes in small steps

## What a move cost every node

Each version was sent as a list of all the catalog's sections with the changed ones filled in. Each node then wrote the whole catalog to disk, and indexed
every replica twice, once for its stages and once for its results. We timed one move on a catalog of 1,000 nodes, 50 queries and 1,034 replicas, with made-up plans, in one warm JVM on a busy
machine. The bytes are exact. The times are means of 1,000 moves from a single run, and a repeat of the old code was 1.8 times slower.

| For one move, on each node | Before | After | By what |
| --- | --- | --- | --- |
| Received | 2,264 bytes | 432 | A step names only what differs from one exact version. A node that is further behind still fetches the long form. |
| Written | 241,201 bytes, and two syncs | 440, and one sync | Steps are appended to a log. The snapshot is rewritten when the log has grown as large, so the long-run mean is about twice that. |
| Indexing | 235 µs | 26 µs | A query's replicas are indexed once, and the index is shared by all versions that leave them alone. |

We had expected the rebuilt index to be a large part. It was a quarter of a millisecond; the disk was the cost. Keeping one file of all changes since the snapshot would have needed no
handling of torn records, but by arithmetic it writes about 15 kB a move. A torn or damaged step only ends the log early, which the voting rules already treat as an old disk.

## Why one reconciler

There were two planners with a way to split each, and the rules for whose turn it was were written twice, once before planning and once after.

- `Sizing` now says how many slices every zone should have, whatever the reason: load, an operator's order, or a replica that has given up. An urgent split is an ordinary move
  that `Migrations` lets serve at once. A split that was already under way when the stage gave up needs no rule of its own any more.
- `MoveBudget` is one table from a move's need to the limit on each thing that it loads.
- `Reconciler` plans all kinds in one pass, and begins them in the order of need.

The placer's tests passed unchanged, so the behaviour that [pacing](pacing.md) arrived at is kept. The judges of a node's fitness were not merged.

## Sizing ahead, and merging

A split used to wait until a stage had been hot for 30 s. It now also comes when a warm stage's growth would make it hot within 90 s. Growth is the smaller of two rises, between the
least values of three ten-second spans, so that a spike or a single step doesn't count. Merging used to halve the slices every 15 minutes, so 64 slices took an hour and a half to
become one. It now goes straight to the number that the last half minute needed, after five cool minutes. Both were tested against the model of the data path only, not under real load.

## Hot ingest nodes

A trio seat counted as 5% of a node whatever its load, and load mattered only above 80%. So a stage stayed beside ingest until the node was nearly full. Now a member's measured load, less
its replicas', counts as crowding, in steps of 20% so that noise moves nothing. The first placement has no measurements and is the one that a short run keeps, so a site with several trios is taken
to be 40% busy.

## The rules in 0.5

Each region or global stage has two replicas, on different sites unless only one is left, and a region's stay in it if it has two sites. The final stage has one at
every console site and one at a neighbour, unless another console site is about as near. While such a site is down, the nearest site that has none runs its replica. With more than 16 console sites
it has two in each region. Queries that share their stages keep their final replicas on the same nodes. Among those choices the placer seeks the least delay at the worst console, healthy and with one replica lost. The loss of a site that a query doesn't read must leave one final replica all its inputs. The placer keeps
stages off nodes that are busy with ingest or have failed lately. Until delays have been measured, it goes by the sites' `location`.

The placer compares the placement with what it should be, and closes the gap with **moves**. A move adds a replica, waits until that is level with those that serve and has given the
same digest as a twin, and only then retires the old one.

| Reason for a move | When |
| --- | --- |
| Repair | A node's neighbours have missed it for 4 s, or its whole site is silent. If a region or several sites are silent, that is taken for a cut, and the replicas there stay if their query reads one of those sites. |
| Emptying | A node is drained, or has been slower than its twins for half a minute. Being over 80% busy is an excuse, unless nearly all nodes that are as busy keep up. |
| Split | A slice would have no room for twice its load: it needs over 100 ms of CPU a window, a sixth of its node's heap, or 40% of a limit. Or an operator has asked for slices. Only that slice's keys move. |
| Merge | Neighbouring slices have together had under 40% of that for five minutes. A stage keeps the slices that an operator has asked for. |
| Gain | Another place is clearly and lastingly better, for its delay or because the present node is overloaded. Nothing may have broken or healed at either site for half a minute. |

A replica that looks back has to fetch its history, which loads its node and those that feed it. So moves share one **budget**, and the less a move is needed,
the fewer others it may run beside.

| Need | At once | Goes to |
| --- | --- | --- |
| Results wait for it: no twin is left, or a stage has outgrown its nodes or can't keep up | All | The best node that is up |
| It brings back a lost twin | Two on each new node | The same |
| Any other split | One in each region, and one more for every 250 nodes | Only a node with room, unless an operator ordered it. A split for memory needs only heap. |
| Any other | The same, counting every move in the region | Only a node with room, or one that is no busier than a limping node that it relieves |

A node has room if it would stay under 65% busy, and the states on it under 30% of its heap. Old slices count until the new ones have taken over.

A large cluster always has a fault somewhere, so a split goes on whatever else fails. It takes over once each new slice has one replica that has caught up,
and is given up only if a slice loses both. A stage is not split for its work while its input is late, since more slices would load its producers further. Nor is a slice split again if its last split gained nothing, as when one key has most of the rows, until its load has doubled. A merge or a move for a gain is called off by a cut. When a third of the nodes stall, or a tenth fail together, they probably share a cause that moves would feed,
so only repairs begin, in turns if any node stalls, and the splits that an operator has ordered, that results wait for or that are for memory.
