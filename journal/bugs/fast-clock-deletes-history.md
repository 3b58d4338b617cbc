# A clock that jumped ahead deleted history

**Found by** a model that read the code.

**How it showed.** It was not seen on real processes.

**Cause.** A former member of a trio, and any console node with a query that had ended, let files expire by the wall clock alone.

**Fix.** A former member goes by what the keepers still want, whose clocks are checked by their seals. Otherwise the catalog's safe window must agree.

**Test.** `RawRowsTest.aFormerMemberAtAnotherSite…` and `KeepingTest.aClockThatJumpsAheadTakesNothingFromAQueryThatHasEnded`.

**Cost.** A stopped query's files stay longer by the cluster's retention.
