# An `fping -Q` run whose total equalled its one report counted twice

**Found by** an independent tester (a model). In a shell loop, 30 pings became 60.

**Cause.** Totals with no further ping were recognised only at the input's end.

**Fix.** `FpingRepeats` takes exact repeats for totals, until a later report shows a list with each target twice.

**Test.** `FpingTest.anyTwoRealRunsInTurnGiveWhatEachGivesAlone`.

**Cost.** Second mentions of a target wait while their lines equal the first's. If the input ends so, the agent exits with 1. A test that expected those very bytes to count twice now expects that.
