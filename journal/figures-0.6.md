# What the fixes of 0.6 cost

The outside checker's *everyday* ran on a quiet machine with 32 cores: 180 nodes, and 400,000 rows a second. Each comparison has three runs of each commit in turn, with fresh seeds.
Every window was on time, and nothing was wrong, missing, repeated or lost. The figures are medians, with their ranges.

| Commit | p99 near faults, ms | p99 of receipts, ms | Cores |
| --- | --- | --- | --- |
| fbbded99 | 1,222 (1,166 to 1,250) | 84 | 7.14 (6.95 to 7.74) |
| 0.5 beside it | 1,226 | 80 | 6.78 (6.65 to 6.83) |
| 1bd2f7ff | 1,248 (1,223 to 1,345) | 76 (73 to 76) | 6.64 (6.51 to 6.86) |
| 0.5 beside it | 1,220 (1,158 to 1,229) | 75 (69 to 84) | 6.57 (6.26 to 7.21) |
| 6168a451 | 1,239 (1,188 to 1,243) | 78 (76 to 86) | 6.79 (6.65 to 7.29) |
| 0.5 beside it | 1,246 (1,231 to 1,266) | 78 (74 to 79) | 6.58 (6.46 to 6.80) |

Over whole runs, 1bd2f7ff had a p99 of 1,231 to 1,289 ms, and 0.5 one of 841 to 1,212. Their worst windows took 1,460 and 1,282 ms.
6168a451 had a p99 of 1,228 to 1,233 ms, and 0.5 beside it one of 1,219 to 1,248. Their worst windows took 1,386 and 1,463 ms. So no cost in delay shows. The three comparisons have 5%, 1% and 3% more CPU, so the fixes probably cost about 3%.
