# A restart after a split left a gap

**Found by** an independent tester of replicas (a model). A checkpointed table fed a `HOP` in a later stage. After a split of the table's stage, a restart of all nodes left a gap.

**Cause and fix.** As for [a split during a stall](table-moved-during-stall.md). The later stage had to replay frames from before the split, which only the old replicas could give. The test that
lets them go allows for how far the query looks back.

**Test.** Two cases of `TableCustodyTest`, one with a split and one that drains both replicas. Both ended in `window-gone` before.
The script that first showed it passes on real processes.

**Cost.** With a `HOP` of an hour, a drain or a split of the table's stage takes an hour.
