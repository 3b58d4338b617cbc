# A costly LIKE could not be interrupted

**Found by** an independent tester of the limits (a model), who wrote the script. We did not run it before the fix.

**Cause.** Work gives way, and hears that its query was dropped, only when it reports to its meter. It did that between chunks of rows. A long pattern against a long text takes up to a billion steps for one row.

**Fix.** Functions on text report after each million characters, and `LIKE` also within a row.

**Test.** `LargeStateTest.aMeterHearsFromWithinOneCostlyLike`, which failed before. The script holds: a minute after twelve such queries were dropped, the nodes used 0.1 cores.
