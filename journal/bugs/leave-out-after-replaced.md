# `leave_out_after` never fired once the query had been replaced

**Found by** an independent tester of replicas (a model), on real processes of 0.3.

**How it showed.** A site fell silent, and before the option ran out the query was replaced by a text that doesn't read that site. 75 s later it was still stale, though both texts asked for 15 s.

**Cause.** Only the open version was judged for silent sites. The shared cause and the design are in [suspend-then-stop](suspend-then-stop.md).

**Fix.** `QuerySites.freeEarlier` judges each earlier version by its own option.

**Test.** `HandoverTest.aVersionLeavesASiteOutByItsOwnOptionThoughItHasBeenReplaced`, with a second text that reads the site and one that doesn't. Both hung before the fix.

**Cost.** None known.

**The tester's script** was run once after the fix, on real processes, and passed.
