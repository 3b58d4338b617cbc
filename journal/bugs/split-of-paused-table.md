# Splitting a table that had outgrown its nodes lost it

**Found by** an independent tester of replicas (a model). A checkpointed table was paused for its size and then split, as the runbook says. Some 20 s later the query stopped with `state-lost`.

**Cause.** A split was finished at once if a replica of its zone had given up for its size. That suits a stage that can replay its history. For a table it deleted the only checkpoints before any slice had the state.

**Fix.** An urgent split passes [the same test](table-moved-during-stall.md) as any other. That alone would have lost the table too, since the empty new slices declared it lost after 20 s.
So a replica that doesn't serve yet never does, and a paused replica that has checkpoints no longer tells its twin that it has nothing.

The table would then have stayed paused, since it gives no snapshot, and its consoles never pass a new checkpoint. So the catalog names a paused table's last usable checkpoints, and each new slice
stores its share of one as its own. The split then passes the test at once.

**Test.** `TableCustodyTest.aTableThatIsPausedForItsSizeOutlivesASplit`, which stopped with `state-lost` before.
The script that first showed it passes on real processes, with the table growing fast and split by order.

**Cost.** A new slice loads the whole checkpoint for a moment, within its node's budget. The number of slices must be a multiple of the old one, or the table stays paused.
