# `nodes remove` could take the only checkpoints of a stopped query

**Found by** an independent tester of the operator's tools (a model), as a lead from reading, and shown in the simulator. Both nodes that held a stopped query's table had no replicas, so they were removed in turn with no warning. The mend was then refused.

**Fix.** Without `--force`, a node is not removed while no other confirms a checkpoint that a mend or a resume would need. The placer already has another node fetch a checkpoint that is on one disk, so the wait ends by itself.

**Test.** `SiteRepairTest.theLastNodeWithAStoppedQuerysTableIsNotRemoved`, which failed without the fix.

**Cost.** If all holders are dead, removing them takes `--force`.
