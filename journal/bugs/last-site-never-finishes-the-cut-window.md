# At the last site of three, a query stayed stale after a forced suspension

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `catalog recover` and `site suspend --force`, queries gave no window until another site ran.

**Cause.** The version before the cut still owed a window, which no site may finish alone. 0.5 had that only for queries that read three sites, and an earlier fix extended the rule to two.

**Fix.** Once a query's newest version counts one site, that site may finish the earlier ones alone. The mark is stored with each, so the placer's proofs never rely on a guard that a node has dropped. The other sites stay guarded.

**Test.** `LastSiteTest`, for two and three sites.

**Cost.** A version has one more field.
