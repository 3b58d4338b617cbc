# A replacement moved to a trial query's younger table

**Found by** an independent tester (a model), on real processes.

**How it showed.** A text with one more column in its `LATEST` was tried under another name. Replacing the real query then got 200, and its 100 keys became none.

**Cause.** The guard looked only at new tables, and at younger ones of the very same definition.

**Fix.** It refuses any younger table that resembles the one that ends.

**Test.** `SameLatestTest.soIsOneWhoseWiderTableAnotherQueryHasJustBegun`.

**Cost.** Two queries can swap such tables only if those began together.
