# K9: statuses stopped for over a second, and `stale` came late, at a busy node (partly fixed)

**Found by** the audits of 0.3. In a run of the checker's `island` on 62c8bfcb, 424 gaps between statuses were too long, though only one node logged that it had stood still for a second.

**Cause.** A status was due 450 ms after the last, and that was checked every 500 ms. One that went out with a window, just after a check, made the next check too early.
So ordinary gaps reached 950 ms, and any stall could break the promise.

**Fix.** The check comes every 250 ms, and a status is due after 200. No ordinary gap exceeds 450 ms.

**Test.** `WindowSubscriptionsTest.aNodeThatStandsStillForHalfASecondStillGivesAStatusEachSecond` failed before.

**Cost.** Up to four statuses a second for each subscription, where there were two.

**What is left.** A process that gets no processor, or is stopped for a collection, sends nothing, so no code in it can keep either promise. A second thread for statuses would stand still with the
first in both cases, so we didn't build one. Nor can `stale` be sent ahead, since the window may yet come in time. A console must take silence for staleness.
`soDoesOneThatStandsStillForLonger` is marked as expected to fail.

**Rerun.** `island` on aff7d516, on a machine that was 75 to 85% busy, still had 293 gaps, some of 1.3 to 1.5 s. Three nodes that [shared one core](known-k8-saturated-site.md) had them too. The fix doesn't cure a starved node.
