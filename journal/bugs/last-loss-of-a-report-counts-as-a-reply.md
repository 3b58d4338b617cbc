# With `-C` and `-Q`, a late timeout counted as a reply

**Found by** an independent tester (a model). 5 pings with a loss gave 5 replies.

**Cause.** The unreported pings were taken to be the list's last.

**Fix.** They are its last replies and its last losses, by the counts.

**Test.** `FpingTest.anEarlyPingThatTimesOutAfterTheLastReportIsALoss`.

**Cost.** None.
