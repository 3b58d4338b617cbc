# A trio that never opened kept its site from gaining a stream

- **Found by:** An independent tester (a model).
- **How it showed:** The new stream's batches got 503 for good.
- **Cause:** Several steps waited for all of a site's trios, and so for one that had never opened.
- **Fix:** They ask `ClusterState.openTrios`. So does `site release`, which also goes on past a trio that is down. A retired trio that began with buckets now opens, so that they can move.
- **Test:** `TriosTest.aTrioThatNeverOpenedKeepsItsSiteFromNothing`.
- **Cost:** None.
