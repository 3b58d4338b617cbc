# A drain that waited for a table's look-back kept a dead twin from being replaced

**Found by** an independent tester of the control plane (a model), on real processes.

**How it showed.** A query looked back 45 s on a checkpointed table. One replica's node was drained, and the other's crashed. The repair ended after 54 s, against 8 s with no drain.

**Cause.** The planner left alone any pair of twins that had a joiner. That was harmless while every move took seconds. [A fix of this round](table-moved-during-stall.md) made a table's move last as long as its look-back.

**Fix.** A replica that must leave gets its own move beside the one under way, with that move's joiner as its twin-to-be. This also covers a twin that dies during a repair or a move for a gain.
The tester proposed to give the first joiner the dead replica's place. We didn't, since that joiner may share a site with the drained replica, and the drain would begin its wait again.

**Test.** `RepairTimeTest`: the dead replica is gone within 15 s, the drain ends, and the table outlives a restart of every node. The first failed before.

**Cost.** Two joiners may catch up with one stage at once. With no free node, as at a lone site of three, the repair still waits for the first move.

**The tester's script** was run once after the fix, on real processes, and passed.
