# `nodes remove` could take the checkpoints that a running version starts from

**Found by** a developer (a model), from reading [the fix for stopped queries](removed-node-takes-table.md), and shown in the simulator.

**How it showed.** A stopped query was mended, and a site that it reads died just then. The two drained nodes with its table were removed in turn with no refusal.
After a restart of every node, the query gave no window in the 40 s that the test waits.

**Cause.** In a stall a new version writes no checkpoint, so it still depends on those that it began with. The placer knew that when it made second copies, but the refusal had its own, narrower rule.

**Fix.** Both use one rule, `CheckpointHolders.needsItsOrigin`. So whatever a removal waits for is being copied.

**Test.** `SiteRepairTest.theLastNodeWithTheTableThatAVersionStartsFromIsNotRemoved`. The case with a stall failed without the fix, and the one without passed. Not run on real processes.

**Cost.** While such a version has no checkpoint of its own that can be reached, removing a dead holder takes `--force` if no other holder is up.
