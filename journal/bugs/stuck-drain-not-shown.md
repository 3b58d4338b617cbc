# `status` did not show a drain that can't end

**Found by** an independent tester of repairs (a model), on real processes.

**Cause.** A drained node [keeps replicas](crash-beside-drained-site.md) while their query has no second site to run at. No move is planned then, and `status` showed only moves.

**Fix.** It shows `drain-waits`, with the queries and what to do.

**Test.** `DrainedSitesTest.aDrainedNodeStandsInForTheLastOtherSiteUntilThatIsBack`.

**Cost.** None known.
