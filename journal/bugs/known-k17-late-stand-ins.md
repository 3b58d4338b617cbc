# Stand-ins miss their "nearly 2 s"

**Open.** It takes the loss of both replicas of a stage.

**Found by** the outside checker's `pause`, where one window took 2,799 ms. Its logs were not kept.

**Cause.** The scripted case that gave [1,740 ms](../stand-ins.md#one-wait-is-enough) charges next to nothing for work. A stand-in replays the history one window after another, so the work is added sixty times.
With a cost on the stand-ins' tasks, the same case gives a figure like the checker's. That this was the cause there is our inference.

| Cost of a task, ms | 0 | 5 | 10 | 20 | 50 |
| --- | --- | --- | --- | --- | --- |
| Worst window, ms | 1,740 | 2,024 | 2,309 | 2,878 | 4,638 |

With whole members on five sites, a history of 20 s and no such cost, freezing both replicas of any of four partitions made no window late at the console site that we looked at.

**The attempt.** A stand-in holds its replay back after five windows, for the 600 ms in which a replica might still answer. We let it replay from the first moment. All five figures stayed the same, to the millisecond.
We take it that the wait is hidden behind the opening of paths to the far producers. The change was dropped, since it makes a false call cost a whole history.

**Why nothing cheap will do.** The placer lets a stage take 150 ms a window before it splits it, which is 9 s for a minute's history. No shortening of the waits makes that fit in 2 s. Only state that is already warm would: a third replica, at half as much again of
every stage's work, for a double fault. A busy node also declines to stand in, which is the likely cause of the 11.7 s that were seen once.

**Test.** `OpenBugsTest` in `results`, expected to fail. The manual now adds the replay to the figure.
