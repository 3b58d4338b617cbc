# An abandoned `DROP` hits a later stream or view (open)

**Found by** an independent tester (a model). It took a cut of 2 s.

**Cause.** `Staleness` notes only tables with a primary key, and queries.

**Fix.** None tried.

**Test.** The script, which is expected to fail.

**Cost.** None.
