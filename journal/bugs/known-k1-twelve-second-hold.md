# K1: one window of `everyday` was held for 12 s (open)

**Found by** the [audit of 0.3](../audit-0.3.md), once, on a machine whose host withheld much CPU. The logs were not kept. A tester later saw a declaring probe hold its site for 10.3 s with no member down.

**What provokes such a hold.** We let one of 30 probes, which all declare 500 ms, die in virtual time during a stall of 0.5, 0.9 or 1.7 s, at three phases each.

| What stalls | Worst window |
| --- | --- |
| Two members' processes, or all three | 0.5 to 2.6 s |
| Two members' links | 10.0 to 11.7 s |
| All the probes, or their way to the site | 10.0 to 11.6 s, in eight of nine |

So pausing two members doesn't do it, as we had guessed. The last two rows fit the audit's 12 s and its stalls of 1.7 s, since the checker's probes and its network are processes on the same machine. That is an inference:
no real run with logs has shown it.

**Cause.** A declared time promises one more offer. If two members were out of reach, both offers may be lost, and a live probe may then take seconds to try again. So it gets `failover_grace`.

**The attempt.** We let the declared time count after such a cut. The dead probe's window was then on time, and a live one that had backed off got four late windows
(`DeclaredFailoverTest.aSourceWhoseOffersWereAllLostInAnOutageIsWaitedForOnceTheOthersAreBack`). The members see the same in both cases until that probe returns, so no rule can tell them apart in 2 s. We undid it.

**Test.** `OpenBugsTest.aProbeThatDiesAsAllAreCutOffForHalfASecondMakesNoWindowLate` in `ingest`, expected to fail.

**Runs.** `everyday` with the audit's seed, 986906844, passed on 62c8bfcb on a quiet machine: 100% on time, and a worst window of 856 ms.
