# The slowest windows with 180 nodes

## The problem

With five probes a second coming or going, most windows wait out a dead one. The limit is then the `grace` of 500 ms and the distance, about 650. The target for the p99 through single faults is 750, and 0.7 had [736 to 884](figures-0.7.md#the-lab-at-180-nodes). It is **missed**.

## Method

[`five-a-second.yaml`](../scenarios/five-a-second.yaml) is that scenario at full size, shortened to 82 s. It ran on a quiet machine with 32 cores, with [stamps](../benchmarks/window-trace/README.md), and `slowest` listed each window's critical path. No answer was wrong or missing.

| Commit | The host withheld, s | Faults: median, p99, worst | Slowest query's p99 | Cores | Largest node, MiB |
| --- | --- | --- | --- | --- | --- |
| 583111f9 | 135 | 670, 905, 978 | 1,005 | 14.2 | 516 |
| 6f4f881b | 14 | 671, 798, 857 | 1,021 | 14.3 | 480 |
| 6f4f881b | 11 | 670, 796, 886 | 1,032 | 14.6 | 462 |

0.7's run was starved, so it is no comparison. A fourth, with `perf` sampling the whole machine while the host withheld 111 s, fell 55 s behind and said nothing.

## The usual window

At its slowest console the median window took 695 to 698 ms.

| Step | ms |
| --- | --- |
| The `grace` | 500 |
| Polls, votes and their syncs | 18 |
| All stages together, since their work was done ahead | 1 |
| Distance, by way of the stages | 157 |
| Frames, beyond the distance: sites' 4, regions' 11, the final one 1 | 16 |
| Writing to consoles | 1 |

So timers, polls and syncs could give 18 ms at most, and the first windows of the ocean's cut, of the kill and of the pause were not among the slowest. We had expected both to be the cause.

## The slowest

The p99 of 125 windows allows one of them, and a quarter of another's consoles, to be over the target. These were over 735 ms during the faults:

| When | Run 1 | Run 2 | Where the time went |
| --- | --- | --- | --- |
| 9 s after the kill | 857 | 886 | The seal, 150 to 200 ms late. In the first run that was on another continent. |
| 10 s after it | | 800 | The seal, the frames and the console, 30 to 60 ms each |
| 11 s into the pause | 758 | | The seal, 60 ms late |
| 3 s after the pause, and 7 s after the restart | 756 | 769 | A site's frame, 40 to 50 ms late |
| No fault | 747 | | The seal, 45 ms late |

A one-way cut's detour adds 30 to 45 ms to the regions' frames, which makes 710 to 735.

## Two whole runs

These had the full 150 s, at b1c15e6b, with each version of the catalog and the machine's load stamped too. Each compared 90 answers, and none was wrong. 0.7 did not run beside them.

| The host withheld, s | Calm: p99 | Faults: median, p99, worst | Windows over 750 ms, by their second | Largest node, MiB |
| --- | --- | --- | --- | --- |
| 73 | 706 | 670, **1,074**, 1,380 | 23 (858), 24 (1,380), 25 (1,078), 26 (758) | 515 |
| 6 | 710 | 672, 740, 848 | 23 (848), 61 (754), 96 (756), 122 (757) | 482 |

**One second decides the p99, and it is the 64th of the load.** That is second 23 here and in 0.7's three runs, and second 33 of the short ones, under different faults. 0.3 s after that window's end, which is when stages guess, the machine goes from 15 busy cores to all 32.
It stays above 22 for half a second. On the starved host it stayed there for over two, and probes' batches came up to 780 ms late. What runs then is **not known**. Six nodes showed no collection, compilation or load at that second, and the one profile at full size was the run that collapsed.

**A wrong guess.** In the short runs that second came 9 s after the kill, among new versions of the catalog, which all nodes take at once. We took those for the cause. But the whole runs had no version within 25 s of it, and a version costs a node only 3.5 ms.

## What stands in the way

That one burst. Without it the first run's other windows were all under 735 ms. The next step is a profile of 180 nodes around that second, with no faults. `anomalies` looks back 60 s at routes, so their first expiry is a suspect, and the training run of 39 s never sees it. Nothing was changed.

## Memory

[Three runs](cost-of-the-contract.md) had suggested that the largest node grew from 440 MiB to between 457 and 546. We found no growth. Above, 0.7's was the largest, and [earlier runs of it](the-number.md#an-everyday-nodes-memory) had 499 to 541. With six nodes and one seed, 0.7 had 432 and 0.8 had 438, of which at most 57 were live heap.
The heap is sized at three times what one marking happens to find. Live heaps were not compared, since 0.7's measurement didn't finish.
