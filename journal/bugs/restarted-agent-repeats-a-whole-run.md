# A restarted agent sent all of an `fping -Q` run again

**Found by** an independent tester (a model). The totals came within three reports of the restart.

**Cause.** Totals that are far beyond the reports were withheld only once the period was known.

**Fix.** They are also withheld, and refused by name, if the spool shows that an earlier agent awaited totals. Up to 100 losses still pass before two reports have shown a target's pace, since [a whole run with a long timeout](sound-run-with-long-timeout-is-refused.md) has those very bytes.

**Test.** `FpingTest.totalsSendNoPingsFromBeforeTheInputBegan`, which failed before. `totalsJustAfterARestartRepeatNoLossOfADeadTarget` is expected to fail.

**Cost.** At first they were always withheld, which [lost quiet runs](sigquit-loses-a-quiet-run.md). An agent that restarts with a new spool, or one of 0.5, still repeats the run.
