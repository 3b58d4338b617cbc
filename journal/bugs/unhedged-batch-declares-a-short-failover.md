# A batch that couldn't be hedged still declared a short failover time

**Found by** an independent tester (a model). It was a lead, from reading.

**Cause.** After a timeout, `Uplink` has no room for a second copy of over 8 KiB, so a dead node kept such a batch for 3 s.

**Fix.** Such a request declares 5 s, the most that a site takes. One whose timeout had grown still stayed 6 s at a frozen node, since it asked after 3 s whether the node answers. It now asks after 1 s, and leaves after 4.

**Test.** `SendScheduleTest.aBatchWithNoRoomForAHedgeDeclaresAFailoverTimeBeyondItsTimeout`, and `DeadlineTest`.

**Cost.** If such a source dies with a node, results wait 5.5 s. A long upload asks its node one more question.
