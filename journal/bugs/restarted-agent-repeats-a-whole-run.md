# A restarted agent sent all of an `fping -Q` run again

**Found by** an independent tester (a model). The totals came within three reports of the restart.

**Cause.** Totals that are far beyond the reports were withheld only once the period was known.

**Fix.** They are always withheld, and refused by name. Up to 100 losses still pass before two reports have shown a target's pace, since [a whole run with a long timeout](sound-run-with-long-timeout-is-refused.md) has those very bytes.

**Test.** `FpingTest.totalsSendNoPingsFromBeforeTheInputBegan`, which failed before. `totalsJustAfterARestartRepeatNoLossOfADeadTarget` is expected to fail.

**Cost.** A long quiet run that follows a killed `-Q` of the same target, or gets SIGQUIT, is refused whole.
