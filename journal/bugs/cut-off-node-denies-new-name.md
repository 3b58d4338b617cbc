# A cut-off node said that a new query or table didn't exist

**Found by** an independent tester (a model), on real processes. The question got a final 400, so its client tried no other node.

**Cause.** The node trusted its own catalog. An earlier fix had covered only columns.

**Fix.** Before it denies a name, the node has most members confirm its catalog, and asks again if that has changed. Without them it answers 503.

**Test.** `CoverageTest.aNodeThatMayNotKnowEverySite…`, which failed before, and the script of this name.

**Cost.** A misspelt name takes a round trip longer, or 4 s at a cut-off node.
