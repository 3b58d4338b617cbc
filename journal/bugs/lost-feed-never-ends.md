# A dropped feed that had lost its table never ended, and no log expired

**Found by** an independent tester of the runbook (a model), on real processes. After `accept-loss`, a query with a table stopped and was mended. Its lost region's feed stayed in the catalog, and held every site's log.

**Cause.** The feed was dropped with its query, at a window that it could never reach. Only open queries are marked as stopped, so the placer waited for its windows.

**Fix.** A dropped version whose replicas or consoles report a failure counts as broken off. It loses its replicas, holds no input, and ends at the last window that it gave.

**Test.** `SiteRepairTest.aFeedThatLostItsTableEndsAndHoldsNoInput`. Its first form, with consoles at the lost site, passed without the fix. With the tester's layout it failed.

**Cost.** None known.

**The tester's script** was run once after the fix, on real processes, and passed.
