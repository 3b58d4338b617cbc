# One torn line made an `fping -Q` run count twice

**Found by** an independent tester (a model). 31,800 pings gave 31,966 rows.

**Cause.** Without their first line, totals passed for a report's lines.

**Fix.** After an unreadable line, a line that no header accounts for gives only the pings that are new whether it is a total or a report.

**Test.** `FpingTest.noTornLineMakesAPingCountTwice` tears each line in turn.

**Cost.** The next run's last interval may be refused.
