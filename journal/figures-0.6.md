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

## Other scenarios

These ran on the same quiet machine at 5cd4f7bc. Nothing was wrong, missing, repeated or lost in any.

| Scenario | Seeds | Outcome | On time, % | p99, ms | Cores |
| --- | --- | --- | --- | --- | --- |
| `busy-site-faults` | 625749020 to 22 | Passed three times | 100 | 1,202 to 1,209 | 1.57 to 1.71 |
| The same on 0.5, in turn | The same | Passed three times | 100 | 1,194 to 1,224 | 1.48 to 1.83 |
| `disk-loss` | 87929631 | Passed | 100 | 260 | 3.67 |
| `lanternet-faults` | 985947756 | Passed. Its isolated site's windows are only reported. | 71 | 30,076 | 11.04 |
| `island` | 62007741 | **Failed** R7, S3 (116 of 4,489,010 batches) and T1. Its round waited 593 s for the host's CPUs, and the others 2 to 179 s. | 27 | 54,079 | 11.12 |

On a shared machine, 9832b6a6 passed `backlog-returns` (seed 595905076). It failed `busy-site-faults` with seed 625749020 there: one window took 2.35 s, just after a member woke from a pause of 12 s, while half of the cores were busy.
To see whether that was ours, we ran four such pauses on it and on 0.5 side by side. Other work filled the machine, and both fell over 70 s behind alike. `island` was invalid there.

At baed441b, `island` ran once more on the quiet machine, in turn with 0.5, and both waited under 15 s for the host. Both passed: 50.6% and 50.0% on time, with 8.39 and 8.50 cores. So the failure above was probably the host's. Its 116 late batches on starved nodes were not traced.

One run of *everyday* at baed441b passed with every window on time (seed 59579566). It had a p99 of 1,242 ms, 1,490 ms near faults, and took 7.05 cores, while it waited 151 s for the host. It had no run of 0.5 beside it.
