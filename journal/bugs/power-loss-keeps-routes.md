# A power loss left routes that the agent never withdrew

**Found by** an independent tester (a model). 20 spooled announcements were saved, and their session's end passed them over.

**Cause.** The spool was synced four times a second, and `RouteLog` only after a receipt. Nor did that sync its name after a rewrite.

**Fix.** The log is synced before any batch with new routes is kept or sent, and its directory after each rename.

**Test.** `ClientTest.noRowLeavesUnlessItsRecordIsFlushed` shows the order. Only the script loses power.

**Cost.** A batch with new routes waits for one sync.
