# What the fixes of 0.6 cost

The outside checker's *everyday* ran on a quiet machine with 32 cores: 180 nodes, and 400,000 rows a second. Each comparison has three runs of each commit in turn, with fresh seeds.
Every window was on time, and nothing was wrong, missing, repeated or lost. The figures are medians, with their ranges.

| Commit | p99 near faults, ms | p99 of receipts, ms | Cores |
| --- | --- | --- | --- |
| fbbded99 | 1,222 (1,166 to 1,250) | 84 | 7.14 (6.95 to 7.74) |
| 0.5 beside it | 1,226 | 80 | 6.78 (6.65 to 6.83) |
| 1bd2f7ff | 1,248 (1,223 to 1,345) | 76 (73 to 76) | 6.64 (6.51 to 6.86) |
| 0.5 beside it | 1,220 (1,158 to 1,229) | 75 (69 to 84) | 6.57 (6.26 to 7.21) |

Over whole runs, 1bd2f7ff had a p99 of 1,231 to 1,289 ms, and 0.5 one of 841 to 1,212. Their worst windows took 1,460 and 1,282 ms.
So the fixes may cost about 25 ms. The first comparison's 5% more CPU did not show in the second.
