# A `LATEST` took no late row through a `FULL JOIN`

**Found by** the developers, while [planting faults](../changed-tests.md#blind-spots-in-the-checks-of-tables) in `LatePaths`.

**How it showed.** The table lacked a key whose only row came late. The manual says that such a row passes with no partner.

**Cause.** The table's key comes from both sides, so it seemed to depend on the partner.

**Fix.** `COALESCE` of the two sides' equal columns is the same with a partner or without, so rows of both sides pass. With any other key, a condition on the pair, or a table on one side, still nothing passes.

**Test.** `LateRowsTest.aLateRowPassesAFullJoinUnlessThatDependsOnItsPartner`, and the script.

**Cost.** [A table that 0.5 began](../amended-plans.md) is filled as before, until its readers are dropped.
