# Two retired sites of three could not be drained

**Found by** an independent tester of this round's fixes (a model), on real processes. Two sites were suspended, drained and switched off. Every stage was left with one replica, and one lost disk then lost a table.

**Cause.** The fix of [second-site-cannot-be-removed](second-site-cannot-be-removed.md) went on counting two drained sites that ingest, even if they were suspended.

**Fix.** That of [one-site-left-keeps-one-replica](one-site-left-keeps-one-replica.md) had meanwhile let twins share the last site. A query whose final stage reads site stages still wanted a replica at each drained site.
Placement now does without every drained site, and keeps a twin at one only for a query that needs it, as in [crash-beside-drained-site](crash-beside-drained-site.md).

**Test.** `DrainedSitesTest.bothCanBeRetired`. Only its case of such a final stage still failed before this change.

**Cost.** None.

**The tester's script** was run once after the fix, on real processes, and passed.
