# When both replicas of a stage die

## The problem

The outside checker's `crash` ends by killing one node at every site at once. When that took both replicas of a region's stage,
windows were held for 6.4, 8.9 and 14 s in three runs. The logs of the second split it up: 7.7 s from the kill until the catalog
had replacements, since the placer had died too, 0.9 s for a second version that made them serve, and 1 s for the replay of 59 windows
and the way to the consoles. So nearly all of it was spent agreeing on something that needs no agreement. Any node gives the same frames.

## Options

| Option | Verdict |
| --- | --- |
| A third replica | Not built. Half as much again of every stage's work and input, all the time, for a double fault. |
| A quicker placer | It takes 4 s of silence for death so as not to move replicas in every hiccup, and needs a quorum. |
| List site mates as further senders, and let the overlay ask them | Not built. The overlay asks its standbys in every stall, so an isolated site would start replicas everywhere. A retired replica would be called back to life by consumers with an old catalog. |
| **Consumers call a stand-in** | Chosen. |

A consumer that is 350 ms overdue asks the replicas. If all are silent it calls the next node at each one's site, with a message
that it repeats as a lease. The stand-in asks the replicas itself for 600 ms before it starts, and begins that count again if its
own timers run late. On a saturated machine everybody looks silent, and a replay is the last thing that it needs.

## Result

The worst window of that fault was 2.3 s on a busy machine and 2.1 s on an idle one, one run each. Which nodes die is drawn
afresh in each run, so the runs before and after did not lose the same replicas. About half of the 2 s is the two waits.

At first both stand-ins went to the head of a consumer's senders. In about one of 2,500 simulator seeds they then served for ever:
the overlay asks only the best two, so restarted replicas with empty disks got no want, and never knew where to start.

## Opening the paths during the wait

We guessed that the two waits had to be shortened. A trace of the scripted case, with 150 ms oceans, showed another 900 ms after them: a
handshake and two round trips to the far route feeds, since a run asks for five windows until it knows their size. A stand-in now fetches
those five once its site mate has been silent for 50 ms, and the rest after the same 600 ms as before. So a false call costs five windows.

| Worst window when both replicas freeze, ms | Before | After |
| --- | --- | --- |
| Scripted (`RecoveryTest`) | 2,488 | 1,946 |
| Twelve real nodes at 30,000 rows/s, five freezes of 2.8 s, one run each on a busy machine | 2,030 | 1,874 |

At first it fetched them at once, and did so over a full ocean cable beside a site mate that was well.
The outside checker's `pause` ran once with this, on a machine with a load average near 190. Receipts took up to 5 s and most windows were
late, so it says nothing about these figures. None was wrong or missing.

## One wait is enough

`pause` still had a window of 2,240 ms when it froze both replicas. The consumer gave the replicas 300 ms and two round trips to answer, which across an ocean is
900 ms, and only then called a stand-in that gives them 600 ms more. The first wait was borrowed from `waiting_for`, where a wrong guess names a healthy site to an analyst.
Here a wrong guess costs little, since the stand-in checks for itself. So the consumer now calls after one round trip and 100 ms.

| Option | Scripted worst window, ms | |
| --- | --- | --- |
| Both waits | 1,946 | |
| **One round trip and 100 ms, then the stand-in's 600** | 1,740 | Chosen |
| Call as soon as a window is overdue | Not built | A dead probe makes a window overdue every few seconds, and each call compiles a stage and opens a spool |
| A site mate steps in unasked when the replica's heartbeats stop | Not built | It would act on every single fault, to gain 400 ms in a double one |

On real processes the gain is not shown. The one later run of `pause` that seems to have frozen both replicas had a window of 2,799 ms, and its logs were not kept.

What is left is the 400 ms until a consumer first looks, and the round trips that fetch the history.

## A stage that takes some work

With 20 ms a window and a minute's history, the replay alone takes 1.2 s, and it came after the waits and after the round trips to far route feeds.

| Option | Verdict |
| --- | --- |
| A warm third replica | Still not built, for its cost. It is the only one that suits a stage of any size. |
| Several stand-ins, each for some keys | Not built. The trios would have to divide every retained frame first. It is the next step for large slices. |
| A site mate that polls the replica each second | Not built. It helps only if the fault comes at the right moment of the second. |
| **Replay each input by itself, and begin during the wait** | Chosen |

- **Each input goes on by itself** if all of a stage's state is in slides that follow from one input each. Measurements are then worked through while the route feeds' handshake is under way. They go back 30 windows, not the stage's 59,
  and pass no join or ranking. Only a replay that somebody waits for does this; the others keep their inputs in step, which suits a narrow link. A stage with a table replays as before.
- **A stand-in stops holding back when the deadline needs that,** by what its first five windows took. So a cheap stage still costs five windows in a false alarm.
- **A consumer looks again when its patience ends,** and not up to 200 ms later. The site mate gets 25 ms, not 50; with 50 the scripted case took 2,019 ms. The stand-in's own wait grew to 700 ms, so that it ends when it did.

Two faults showed on the way, and either may explain the 2,799 ms above. An answer counted as a sign of life for 1.5 s, and where probes die, some window is always late enough to have been asked about. Now only the newest question counts.
And a node declined when *other programs* kept its processors busy, so that the same replay came 4 s later as a repair. It now always stands in for a protected query.

`scenarios/stand-in.yaml`, twelve real nodes. The worst window in ms, in three freezes and a double death:

| Stage's work | Machine | Code | Freezes | Deaths |
| --- | --- | --- | --- | --- |
| 4 ms | Load of 40 to 60 | All but the last change | 2,541; 2,455; 1,768 | 4,727 |
| 4 ms | Load of 50 to 80 | Now | 1,150; 1,528; 1,436 | 1,587 |
| 39 ms, 92 MB | Load of 100; receipts took 1.3 s | Now | **5,635; 3,581; 3,929** | **7,695** |
| 43 to 49 ms, 92 MB | Quiet; two runs | 8a5bbcf3 | 2,415 to 3,053 | 3,519; 7,047 |
| 42 to 44 ms, 92 MB | The same | Now | 1,795 to **2,951** | **2,225; 4,065** |

So a stage of 40 ms is still late five times in eight. The scripted cases hold 20 ms when a consumer is near and 10 when all are far, with every window costing its full work.

## Beside a drained site

A final replica may not read a producer at its own site. With one of three sites drained, the other twin and the other final replica can be on one node, and its crash held windows until the repair.
Such a consumer now calls a stand-in when the replicas that it *may* read are silent, at another site if the dead one had no mate. We first let that stand-in compute. It began where its living twin stood, a window too late. It now only passes that twin's frames on.

## Stages with a baseline

These got no stand-in, so one frozen node at every site held their query until it woke. And when both replicas died, they took the only copies of the baseline with them.

The first needed only the rule to go. A stand-in that passes frames on spools and reports them, which is all that a suspension's proof asks of it. It never says that a table is lost, and a paused replica now answers everyone but its twins, so that no stand-in is called for it.

| For the second | Verdict |
| --- | --- |
| Replay the table's whole input | Only while it is under five minutes old. It would have passed the test as it stood, and helped no real table. |
| The placer names the stand-ins as further holders | Built, and dropped. Two copies at one site then counted as safe, which took more rules, and the loss of all holders could be the loss of the catalog's majority. |
| **A stand-in keeps a copy for itself, of up to 16 MiB** | Chosen. The placer doesn't know of it. It costs two fetches inside a site each minute, and one wasted read of a larger table. |

In `DeadlinesTest`, all 27 choices of frozen nodes are now on time for the table too, and so is the death of both replicas of a table that is six minutes old. Without the copy, that one's windows took up to 27 s. Those tables are tiny. No real run had one, and no planted bug aims at this.

## Does a double fault cost at most 3 s?

Up to about 50 ms a window. `stand-in.yaml` on six shared cores, with the machine's load at 80 to 100, one run each. The worst window in ms:

| Stage's work and state | Freezes | Deaths |
| --- | --- | --- |
| 6 ms, 6 MB | 1,278; 1,542; 1,539 | 1,529 |
| 59 ms, 175 MB | **3,151**; 2,445; 2,585 | 2,355 |

The scripted stage replays 60 windows at their full cost, and takes 3.2 s at 40 ms and 6.9 s at 100. A slice is split only at 100 ms, so the heaviest miss the 3 s. Only a warm third replica, or several stand-ins for one slice, would change that.
