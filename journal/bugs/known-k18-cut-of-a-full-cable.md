# K18: one cut among capped links held a frame for 6.3 s (partly fixed)

**Found by** [our race of rate controllers](../one-controller.md), in one of 32 random networks (seed 30). The cause was not known.

**Cause.** The cable that is cut there has only a third to spare, and a full cable's silence passed for a jam for 2.5 s. We found that by varying the two limits on such a silence. Shortening the one of 5 s changed little (6.1 s).

**Fix.** The silence is excused for 1.2 s, which is just over the gap between two windows' bursts.

| Worst large frame, in virtual time | 2.5 s | 1.2 s |
| --- | --- | --- |
| 32 random networks | 6,360 ms | 2,777 ms |
| Every link narrow, 8 seeds | 3,607 ms | 3,605 ms |
| One link full, 8 seeds | 4,135 ms | 3,574 ms |
| An ocean cut with tight detours, 8 seeds | 2,255 ms | 2,965 ms |

**Tests.** `CutOfAFullCableTest` has that network. Its first case failed before, and the second, which asks for 2 s, is marked as expected to fail.

**Cost.** The last row's worst frame grew, though its share of late frames hardly did (2.5 and 2.6 in a thousand). The change has run only in virtual time.

**What is left.** Such a cut still makes a few windows late. So do links that all narrow at once, which we didn't work on.

## Later: a verdict by packets

A trace showed one sender staying on the cut cable for 1.7 s, while its neighbours left after 0.6. Its timeouts were excused by the time since the last *answer*, and that came from any path to the region.
So a cut between two sites was excused for 5 s. But a full queue keeps draining. If four packets that left over 300 ms have all timed out, the path no longer counts as jammed (`Silence`).

| Worst large frame on that network, ms: the mean and the most of 24 seeds | The cable is cut | Two of its sites are cut apart |
| --- | --- | --- |
| Before | 3,843; 6,426 | 5,875; 7,243 |
| The silence counts as a strike, but the path still as jammed | 2,329; 3,547 | 2,372; 3,857 |
| **It counts as no jam** | 2,541; 3,806 | 1,858; 2,722 |
| The same after 150 ms | 2,536; 3,813 | 1,872; 2,722 |
| The same after 600 ms | 3,076; 6,154 | 2,122; 3,304 |

**Tests.** Both plain cases of `CutOfAFullCableTest` fail without it, at 6,426 and 5,089 ms.

**Cost.** When every link narrows at once, some jams now pass for cuts. In 8 seeds of the race, the median of the worst small frame rose from 1,531 to 1,889 ms, though the share of late frames stayed (21.0 and 21.1 in a thousand).
That share fell with one full link (1.6 to 0.9) and in the random networks (1.7 to 1.4).

**What is left.** 21 of the 24 cuts of the cable still have a frame over 2 s, and 2 of those between sites. The lost burst must cross detours that have little room beside the next one. `everyFrameIsOnTime` is still expected to fail.
