# With two console nodes, one of them dead, no batch in the cluster expired

**Found by** an independent tester of the operator's tools (a model), on real processes. With a retention of 60 s and a live query, a window's batches were still there after 155 s.

**Cause.** Input was kept until two console nodes had stored its results, and a dead node's last report stood for ever. A version that had been dropped or replaced meanwhile
waited in the same way, and its replicas held the logs too.

**Fix.** Results that one node has had for the retention time need no second copy, since they are expiring there. That is measured from the foremost console node, not by the clock,
so consoles that are all behind still hold their input. When `retention_size` shortens the time, the shorter one counts.

**Test.** `PlacerTest.aDeadConsoleNodeHoldsNoInputPastTheRetentionTime`, which failed before the fix.

**Cost.** None.

**The script** passes now: the window expired after 67 s.
