# Copying state by key range

## The problem

A split had each new slice replay its stage's history: 59 windows for `anomalies`. The frames were retained, but the trios had to divide every one, and a split comes when they are at their busiest. On separate
machines one took 104 s, and made other queries 3 s late. A twin could give a snapshot, but only of the very same slice, and only under 32 MiB, since it stood still while it made one: 3.6 s for 230 MB.

## Options

| Option | Verdict |
| --- | --- |
| A fixed number of key groups, each with tables and a section of every frame of its own | Not built. Each stage would pay for many small tables and blocks in every window, for the sake of an event that comes once an hour. It would also be a new encoding, which 0.2's plans and checkpoints don't have. |
| A new slice fetches whole snapshots, and keeps its share | Not built. It moves each byte once for every slice, and the slice must hold state that was too large for one node. |
| **The serving replica picks out the asker's range of the hash** | Chosen. |

A slice was already a range of a 32-bit hash, so any number of slices can follow any other, and a new one overlaps only its neighbours. What was missing was the columns to hash at each
operator that keeps rows. They follow from the producer's, through projections and groupings (`Partitioning`). Where they are lost, as when a window keeps rows without the column that divided them, the stage
still replays. The random SQL queries and shared plans are resliced every few windows, and must go on giving DuckDB's rows.

Closed windows never change, so freezing a state copies only its keys. Another thread does the rest, and the limit of 32 MiB is gone.

A merge needs several donors' states as of one window. They are asked for a window two ahead, and the copy is given up if one has already passed it.

## What it gained

`scenarios/split-at-peak.yaml`: six nodes and the lab on three cores of a busy machine, a million rows a second, and 84 MB of state split in two. Then a node with a new slice is killed.
Every answer that was checked was right.

| Code | Seed | The split took | Worst window in it | Cores of the nodes, before and in those 30 s | Worst window in the repair |
| --- | --- | --- | --- | --- | --- |
| Replay (0f7268e) | 1 | 35 s | 2,125 ms | 1.19, 2.20 | 573 ms |
| | 2 | 23 s | 991 ms | 1.01, 1.95 | 454 ms |
| Copy, sorted and never yielding | 1 | 20 s | 3,723 ms | 1.20, 1.99 | 435 ms |
| **Copy** | 1 | 16 s | 2,071 ms | 1.35, 1.79 | 575 ms |
| | 2 | 6 s | 713 ms | 0.92, 1.20 | 485 ms |

So a split takes a quarter to a half of the time, and less than half of the extra CPU. The worst window is hardly better. With seed 1 it misses 1.5 s, in a second that also waits for a probe that has died.
Two runs of each are too few, the machine was quieter for seed 2, and nodes that share cores also pay for each other's compilers.

## What went wrong on the way

**Two threads encoded one frozen state with one decoder.** No test in the virtual world could show it, and 80 seeds passed. The first split on real processes stopped its query, because the two replicas of
a new slice gave different digests. No console had read either. There is now a test with six threads.

**Encoding and loading never stepped aside.** Long work yields its core when it reports its memory, and neither did that. Each window was also merged and sorted again, although the sites had sent it sorted.

**A stalled twin has no snapshot to give,** since it is half way through a window. That is just when a site has lost power, and a replay is the last thing that the site needs when it returns. New slices now wait,
and a replay gives way to a snapshot once the twin moves.

**A move took both replicas' checkpoints with it.** A simulator seed moved both at once. A joiner with unbounded history now writes a checkpoint before it takes over.

## Incremental checkpoints

Only a stage with unbounded history writes checkpoints. For the others the twin is the copy, and with no twin the retained frames are. Writing only the key ranges that had changed was not built: routing changes
touch every range in every minute. A checkpoint has the rows that changed instead, deletions too, and a state is a whole one with up to 15 increments that together weigh less.

## Not reached

The design asked for one way of recovering, and less code. A move, a repair, a split, a merge and a new version now use one protocol, but the replay has to stay: it is all there is when no replica has the state,
as after a stage has outgrown its heap. The code grew.
