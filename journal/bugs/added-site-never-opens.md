# An added site might never open

**Found by** the simulator, in 2 of 16,919 fresh seeds (21012059 and 21016139, with two sites). Exports at the new site got no answer.

**Cause.** By the first seed's trace, the change of the queries that admits the site was given up twice, since its version took as long to reach one site as the placer would wait, 3.5 s. Every retry had the same patience.
Meanwhile requests were forwarded to members that had no log yet, and so never replied.

**Fix.** Each planned renewal that is given up doubles the next one's patience, up to 28 s, and its end lies that much further ahead, so no console waits longer. A node answers 503 at once for a trio that has not opened.

**Tests.** `FeedsTest.anAddedSiteOpensThoughVersionsAreSlowToReachSomeConsoles` and `MembershipTest.aSiteThatHasYetToOpenSaysSoAtOnce`. The first seed had already stopped failing before this fix, as other changes had moved its timing, so it shows nothing. It was never seen on real processes.

**Cost.** After a renewal that was given up, the next can keep other changes of its queries waiting for longer.
