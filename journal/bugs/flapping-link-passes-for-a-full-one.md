# A link that flapped passed for a full one

**Found by** an independent tester (a model). In one run of `campaigns/wide-area.py` on a busy machine, 233 of 644 windows were late.

**Not reproduced there.** Six such faults, at a load of 50, made none of about 4,000 windows late. Nor did 36 in virtual time, until we added jitter, which is how a busy machine looks to the overlay. So this cause is real, but may not be that run's.

**Cause.** Jitter looks like a queue, and a loss beside a queue counts as overflow. When the link came back, all that its cut had lost counted so, and slowed the next bursts. That supposed jam then excused the next cut's silence, so nothing took a detour.

**Fix.** The losses of a silence that was found to be a cut don't count. For 10 s after one, no jam excuses that path.

| Worst frame of 8 seeds, ms | 60 ms of jitter | 100 ms | 150 ms |
| --- | --- | --- | --- |
| Before | 2,635 | 4,746 | 6,483 |
| A cut's losses don't count | 1,802 | 3,461 | 3,150 |
| **And no excuse for that path** | 1,802 | 3,002 | 2,774 |
| No excuse for its whole bottleneck instead | 1,802 | 3,507 | 2,632 |
| No timeout counts at all for those 10 s | 1,931 | 3,760 | 2,200 |

**Test.** `JitteryFlapsTest`. Its case of 100 ms is expected to fail: such jitter alone spreads a burst over the whole second.

**Cost.** After a cut or a peer's pause, a link that really overflows has its detours probed for 10 s.
