# Why lightly loaded nodes got dearer

## The problem

After the redesigns of 0.3, the outside checker's `healthy` took 3.3 to 4.4 cores, where release 0.2 took 2.4 to 2.9. A site also
recovered more slowly from a restart on busy cores. We suspected TCP inside a site, the load meter, the scheduler's hand-offs and the new timers.
Those guesses explain little of it.

## The measurement

We cut `healthy` down to 4 sites, 267 probes and 26,700 rows/s, which is the same load for each node, and read every thread's time over 21 s,
after 21 s of load. The machine's other cores were busy. CPU in ms/s for a node, the mean of 12 nodes, one run a row, on three cores:

| | All | Loop | Optimising compiler | Quick compiler | Workers | Syncs |
| --- | --- | --- | --- | --- | --- | --- |
| Release 0.2 | 95 | 63 | 16 | 1.4 | 5.6 | 6.0 |
| | 92 | 61 | 16 | 1.3 | 5.7 | 5.8 |
| | 95 | 63 | 17 | 1.3 | 6.1 | 5.8 |
| Before the fix | 162 | 85 | 41 | 10.3 | 14.0 | 8.1 |
| The recorded node serves throughout (**chosen**), trained on three cores | 100 | 70 | 12 | 2.2 | 6.0 | 8.1 |
| The same, trained on six | 107 | 71 | 18 | 1.8 | 6.2 | 8.0 |
| | 109 | 72 | 18 | 1.8 | 6.5 | 8.3 |
| The same with every probe hedging blindly, trained on three | 120 | 77 | 21 | 3.6 | 7.7 | 8.6 |

On six cores, with a profiler attached, the release took 104, the code before the fix 146, and after it 123.

## The cause

The stack profile was flat, but the compilers' threads stood out. In its first 30 s or so of load, one node compiled about 700 methods with
profiling, against 150 in the release. They were the operators and the HTTP replies, which the ahead-of-time cache should have known to be hot.

To get the code of a restart into the cache, [the training](cold-start.md#a-restart-at-peak-load) had been changed to kill the recorded node at 1 s and record
its second life. But a recording JVM starts slowly. On three cores it was ready again at 25 s, and it was stopped at 26. In another run it
was not ready by then. So the cache held a node's start and hardly any of its work. Nothing showed this, because the build ignores the training's verdict.

The recorded node now serves from start to end again, as in 0.2. We also guessed that adaptive probes avoid the slow recorded node, and tried blind
ones. That run was worse, though some of its nodes also ended their warm-up early, so it proves little.

## Restarts

The cache loses the code of a restart, so we checked what that costs. Two sites, 160 probes and 16,000 rows/s shared three cores with the checker,
and one whole site was killed for 4 s:

| | Worst window, s | All three ready after the restart, s |
| --- | --- | --- |
| Release 0.2 | 17.7, 18.0 | 12, 13 |
| Before the fix | 24.0 | 16 |
| After it | 17.4, 16.7, 19.8 | 12, 10, 14 |

On two cores at 30,000 rows/s the checker itself fell behind, so those runs were invalid. Their worst windows were 38 s for the release, 56 s after the fix,
and 63 s after it without `bin/restart.options`. So under still heavier saturation the release may yet be ahead.

## What is left

Nodes still take about a seventh more than in 0.2, mostly on the loop, which wakes about 15% more often. No single part accounts for it. TCP's
acknowledgements on a timer are about 1% of a node's CPU at the sender, and the load meter under 1%. The scheduler's hand-offs don't show. We
left these alone, and did not try a run without TCP.

Two weaknesses remain. The training runs by the clock, so a starved build still records less. And the warm-up takes a starved compiler for an idle one:
in one cluster, some nodes ended it after 24 s and others after 84.
