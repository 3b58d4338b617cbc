# A new small site borrowed the dead nodes of a retired one, and could not be mended

**Found by** an independent tester of the operator's tools (a model), on real processes, with no fault. `site add` succeeded, and the site never opened.

**Cause.** The cluster file fills a trio from the nearest sites, and knows nothing of suspensions. The placer took that unchecked. `nodes replace` then wanted both other members running, though the trio had no batches.

**Fix.** `site add` refuses to borrow a node that doesn't run and is drained or at a suspended site, and says to name others. A trio that has never opened gives up seats without its other members. `status` shows `site-unopened`.
Choosing other nodes unasked would have made the catalog differ from the file, by which operators point their probes.

**Tests.** `RetiredSiteTest.aNewSiteDoesNotBorrowItsNodes` and `aTrioThatHasNeverOpenedCanSwapItsDeadMembers`, which failed before.

**Cost.** None known.

**The tester's script** was run once after the fix, on real processes, and passed.
