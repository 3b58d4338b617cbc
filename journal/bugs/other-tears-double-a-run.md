# Two further tears made an `fping -Q` run count twice

**Found by** an independent tester (a model). 7 pings gave 11 rows. One was a regression.

**Cause.** The rule for lines after an unreadable one wasn't applied to `-C`, or within another run's report. And only one run's totals could be under way.

**Fix.** The rule holds for every summary, and the totals of several runs may alternate.

**Test.** The script of this name, and `FpingTest.totalsThatAlternateOrLackTheirFirstLinesCountOnce`.

**Cost.** None.
