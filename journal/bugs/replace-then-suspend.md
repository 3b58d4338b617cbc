# After a query was changed to avoid a lost site, suspending that site no longer freed it

**Found by** an independent tester who checked recorded histories (a model), on real processes of 0.3.

**How it showed.** A stale query was replaced by one with `WHERE site <> 'tyo'`. `site suspend tyo` then exited 0 without naming the query, which stayed
stale for good. Even a drop gave the consoles no `end`.

**Cause.** The new version ran at the present behind the stuck one, and the cut was taken from it. The command looked only at open versions. The shared cause and the design are in [suspend-then-stop](suspend-then-stop.md).

**Fix.** The cut stops at the first unfinished version, for drops too. The command waits for a version that the site holds up, and names the first window without the site.

**Tests.** `HandoverTest.aSuspensionFreesTheVersionBeforeOneThatAvoidsTheSite` and `aDropEndsAtTheWindowThatIsHeldUp`. Both failed before the fix.

**Cost.** None known.

**The tester's script** was run once after the fix, on real processes, and passed.
