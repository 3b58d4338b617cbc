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
