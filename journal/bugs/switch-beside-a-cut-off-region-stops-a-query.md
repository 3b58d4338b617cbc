# A region that was cut off at a switch stopped a query with a table over sums

**Found by.** An independent tester (a model).

**How it showed.** Two minutes into the cut the query was stopped, and stayed so after the heal.

**Cause.** `Replans` took any obstacle that lasted two minutes for final.

**Fix.** That time doesn't run while a node that has some of the query's checkpoints or input is silent, unless its site is suspended.

**Test.** `ReadersInputsTest.aQueryWhoseCheckpointsAreCutOffAtAnUpgradeGoesOnOnceTheyAreBack`.

**Cost.** Such a query waits until those nodes are back or removed.
