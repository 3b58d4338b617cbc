# Quiet runs beside an `fping -Q` lost pings

**Found by** an independent tester (a model). 6 of 28 losses were missing.

**Cause.** A quiet run's line after a report passed for part of it, and the next one for its totals.

**Fix.** Totals must begin with the run's first target, and their other lines keep pace with it. See [the rule](../connectors-0.6.md).

**Test.** `FpingTest.quietRunsBetweenAnotherRunsReportsAllCount`, and the drawn loops.

**Cost.** None.
