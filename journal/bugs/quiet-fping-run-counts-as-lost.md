# The replies of `fping -q` counted as lost

**Found by** an independent tester (a model). It followed a run with a line for each ping, and 20 of 25 pings were lost in the results.

**Cause.** A quiet run has no line that starts it, so its summary went to the run before, which took the further pings for losses.

**Fix.** `FpingLines` counts by target, and passes over only a summary that could be of the lines that it has seen. See [the design](../connectors-0.6.md).

**Test.** `FpingTest.anyTwoRealRunsInTurnGiveWhatEachGivesAlone`.

**Cost.** None.
