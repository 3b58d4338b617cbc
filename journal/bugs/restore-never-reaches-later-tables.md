# A restore never reached the later tables

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 120 tables and links of 120 ms, nine runs got no further than the 85th.

**Cause.** All tables were filled in turn within one request's 30 s, and each run began at the first.

**Fix.** Each table gets its own time, and from the command its own request.

**Test.** `RestoreTest.tablesOutlastTheTimeOfOneRequest`.

**Cost.** None.
