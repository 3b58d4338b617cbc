# A site whose probes used a grace of seconds never rejoined a query

**Found by** an independent tester of history (a model), by reading. A test of the placer confirmed it; it was not run on real processes.

**Cause.** A resumed site had to seal within two windows of the clock, though its stream let probes hold a window for longer. The same rule kept it from gaining a stream.

**Fix.** For a change of sites, a site may be later by the whole seconds of its streams' longest `grace` (`Lag.sealsWithinGrace`). Nothing changes at the default.

**Test.** `LateSitesTest.aSiteThatIsOnlyAsLateAsItsGraceAllowsRejoins`, which failed before the fix.

**Cost.** Once it rejoins, the query is as late as that site, as it was before the suspension.
