# A retired site failed questions about raw rows for ever

**Found by** an independent tester (a model), on real processes.

**How it showed.** A site was suspended, drained and switched off. From then on, every question about its stream got 503 unless it ruled the site out.

**Cause.** Nothing could say that a site's rows are no longer owed. A suspension can't, since a site that is cut off goes on saving.

**Fix.** `braid site remove --force` says so for a site that is suspended and off, and `resume` takes it back. The site stays in the topology, since versions of queries and their tables refer to it.

**Test.** `RetiredSiteTest.itsRowsAreGivenUpOnlyByForceAndUntilItIsResumed` and `RawRowsTest.aRemovedSiteIsNotAsked`.

**Cost.** A new command, and a new field in the catalog, which earlier catalogs read as false.
