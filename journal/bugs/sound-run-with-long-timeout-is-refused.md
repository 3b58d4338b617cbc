# A sound run with a timeout beyond its interval was refused

**Found by** an independent tester (a model). It was a regression of [the check of totals](killed-fping-hides-next-run.md).

**Cause.** Its only report was empty, so its totals seemed to be over an interval beyond it.

**Fix.** Empty reports set no bound on losses.

**Test.** `FpingTest.aRunWhosePingsAllTimeOutAfterItsLastReportCountsWhole`.

**Cost.** If the only report has just the first few of many timeouts, the run still reads like a killed one and another, and gets a complaint.
