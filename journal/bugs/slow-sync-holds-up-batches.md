# A slow sync of the spool held up the batches after it

**Found by** a developer (a model), while reading the spool for another lead. One thread synced the waiting files and then cut the next batch. On a busy disk, one slow receipt thus silenced the source for as long as the sync took, and past `grace` its rows were late.

**Fix.** Syncing has a thread of its own.

**Test.** `ClientTest.aSlowSyncOfTheSpoolHoldsUpNoBatch`, which timed out before.

**Cost.** A batch is synced if it has no receipt after 230 ms, not 250.
