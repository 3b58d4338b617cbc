# Half the losses of a dead target that was listed twice went in silence

**Found by** an independent tester (a model). Release 0.5 counted them.

**Cause.** The second lines were withheld as possible totals, and the doubt was told only at the input's end.

**Fix.** They have the very bytes of a loop's totals, so they still don't count. They are refused by name at every fourth report. See [the rule](../connectors-0.6.md).

**Test.** `FpingTest.linesThatNeverDifferAreRefusedWithinFourReports`.

**Cost.** Lines that were refused don't count even if a later report differs.
