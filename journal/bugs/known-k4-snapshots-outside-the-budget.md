# Giving or loading a snapshot took up to twice the state, outside the budget

**Found by** our own runs of `merge.yaml`: encoding a state of 34 MB took a heap from 65 to 130 MB, and donors stood still for seconds. We never saw it end a node.

**Cause.** A snapshot was written into one array that doubled as it grew, and was then copied. Each of its frames went through the same steps first, and a table was copied a second time to be sorted. Nothing counted any of it, at either end.

**Fix.**

- A snapshot is a `Rope` of its blocks, which is never copied, and pieces are served from that. A table's frozen copy is sorted by row numbers. The format is the same.
- Both ends borrow the room from `MemoryBudget`: queries and snapshots together may take two thirds of the heap. A joiner counts its snapshot twice, for the state that it becomes.
- With no room the snapshot is refused, and the joiner replays. That replica then gives and takes none for ten minutes, since each new try would throw the replay away.

**Not taken.** Charging snapshots to the queries' half would pause the donor, which in a repair is the only live replica. Writing them to disk would make a repair depend on the donor's disk having room.

**Tests.** `LargeStateTest`: encoding a table of 12 MB allocated 30 MB before, and now less than the table. `SnapshotRoomTest` has a donor and a joiner without room, and shows that the room comes back.

**Cost.** On a nearly full heap a split or repair replays its history.

**Left.** A stage with unbounded history can't replay, so its snapshot is counted but never refused, and its checkpoints are not counted. The copy of a table, or of a sliding window's keys, that freezing makes is not counted either.

**Rerun.** The first 115 s of `merge.yaml`, once, with its heaps of 160 MB: both splits went by snapshots, each in under 2 s, every window was right, and the worst took 563 ms.
Earlier runs on quiet cores had also been on time, so this shows that no snapshot is refused there, and not how much of the stall is gone.
