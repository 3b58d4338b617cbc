# A suspended site that gained a stream refused it until it was resumed

**Found by** an independent tester of the operator's tools (a model), as a lead from reading, and shown in the simulator.

**Cause.** A site takes a new stream once every version that reads the stream counts the site or names it as left out. A query that had not read the site before did neither, and was renewed only for the sites that it should count.

**Fix.** It is also renewed in order to name a suspended one.

**Test.** `SiteRepairTest.aSuspendedSiteThatGainsAStreamTakesIt`, which failed before the fix.

**Cost.** None known.
