# Forcing one site's suspension forced every other

**Found by** two independent testers (models), as a lead from reading, and shown in the simulator. A site was suspended without force, so a checkpointed table's query went on counting it. Forcing another site then left both out.

**Cause.** The placer remembered only that something had been forced in the last 30 s.

**Fix.** It remembers which sites. A table keeps the rows of those alone, and only queries that count one of them skip the proof.
With that, the query left neither site out, since a change of sites was all or nothing. It now goes on without those that it can do without.

**Test.** `SiteRepairTest.forcingOneSitesSuspensionLeavesAnothersRowsCounted`, which failed before the fix.

**Cost.** None known.
