# Catching up after one site's cut made a sound site late

**Found by** an independent tester (a model), on real processes. Receipts took up to 2 s, and a query that read only the sound site 2.8 s.

**Cause.** Stages at different old windows kept reading pages of the index on the loop. A protected query's old windows also had the priority of live ones.

**Fix.** Workers read the pages, and old windows run a class lower. See [old pages](../old-pages.md).

**Test.** `OldPagesTest.stagesCatchUpFromManyPagesAtOnce`, `WorkerTest.aProtectedQuerysOldWindowsGiveWayToLiveOnes`, and [the script](../../checks/regressions/limits/catch-up-after-a-cut-stalls-a-sound-site.py).
