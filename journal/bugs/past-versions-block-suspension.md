# Past versions filled the catalog, and then no query followed a resume

**Found by** an independent tester (a model), on real processes.

**How it showed.** With ten queries on a fixed table of 400 kB, the third resume never took effect.

**Cause.** Each change of sites stored every plan again, and ended versions stay for the retention time.

**Fix.** A plan is stored under its digest, and counts once. So a change of sites adds only the texts.

**Test.** `ScriptsTest.versionsThatDifferOnlyInTheirSitesDoNotFillTheCatalog`.

**Cost.** The catalog has one more small section for each version. Its first change after an upgrade sends every plan again.
