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
