# `nodes replace` could take the only copy of a trio's table

**Found by** an independent tester of the operator's tools (a model), as a lead from reading. Two testers then replaced all three members in turn on real processes, and reported no loss. In the simulator that held too, since the log took longer to copy than the table.

**How it showed.** In the simulator, two members restarted without their table files, and the third was slow to give it. Its replacement was accepted, it deleted its share, and the query stopped with `state-lost`.

**Cause.** A member counted as settled once it had its trio's batches, whatever became of its tables.

**Fix.** It is not settled while it has a table to copy. `nodes replace`, `ok-to-stop` and the automatic replacement all go by that.

**Test.** `SiteRepairTest.theOnlyMemberWithATableKeepsItsSeatUntilTheOthersHaveCopiedIt`, which failed without the fix.

**Cost.** Those three wait for the copy.
