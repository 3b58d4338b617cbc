# A batch that couldn't be hedged still declared a short failover time

**Found by** an independent tester (a model). It was a lead, from reading.

**Cause.** After a timeout, `Uplink` has no room for a second copy of over 8 KiB, so a dead node kept such a batch for 3 s.

**Fix.** Such a request declares 5 s, the most that a site takes.

**Test.** `SendScheduleTest.aBatchWithNoRoomForAHedgeDeclaresAFailoverTimeBeyondItsTimeout`.

**Cost.** If such a source dies with a node, results wait 5.5 s. A batch whose timeout has grown beyond 5 s can still be late.
