# What makes a way narrow

**The changes below are not shipped.** They are in [a patch](../experiments/overlay/evidence-for-narrow-ways.patch), and [one regression](#why-it-is-not-shipped) stands in their way.

## The problem

On 390 and 465 machines with no cap, the heavy query's frames took 190 to 210 ms beyond the distance, and 464 of 465 nodes believed in some narrow way minutes after an overload. [Two earlier rules](stalls-and-queues.md) had only shrunk that.
Cuts and caps also made frames 3 to 4 s late in five tests, and a replica behind a narrow link never caught up.

`UnevenMachines` has 80 virtual machines, each with a tunnel of its own each way that stalls. [`Trials`](../experiments/overlay/Trials.java) runs it and the late cases over many seeds.
**All figures here are in virtual time, and we tuned on their seeds.** They are the median and the worst of three seeds, unless said.

## Where the time went

- A node has one rate for a whole region. So **one receiver behind 4 Mbit/s made the other receivers' frames up to 6.8 s late.**
- Each of two far senders owes half of a frame. One behind 2 Mbit/s was never relieved, since its digests came on time and its symbols trickled.
- Any delay of 20 ms gave the next burst a head start of four times its spread. A spread shrank by 20 to 45 ms a second, and one packet's stall held it up.
- Any jam, or a neighbour's word of one, made a way narrow for five minutes. That stopped large guesses, and let catch-up grow by only 4% a second.

## The changes

1. **Witnesses.** A link's queue drains no faster than time passes. So if a later packet to another peer met no queue, the first one waited at its own receiver. A peer that does so in two bursts gets a bottleneck of its own.
2. **Evidence.** A limit counts once three bursts have met it, or packets were dropped beside a queue. A spread with no evidence halves in each burst. A node's own finding lasts a minute, and a neighbour's word 10 s.
3. **A half that crawls** goes to the sender whose half came quickly, for 2 windows, and four times as long at each relapse.
4. **Acquittal.** If only the peer that gets its own bottleneck had lost packets, the shared one forgets them. So does a link whose silence turns out to be a cut.

| ms beyond the distance, large frames: 90%, 99%; narrow ways | Before | With 1 | And 2 | And 3, first form | No pacing at all |
| --- | --- | --- | --- | --- | --- |
| No fault | 83, 211; 31 | 76, 193; 16 | 67, 170; 3 | | 65, 158 |
| Tunnels that drop | 124, 721; 30 | 136, 801; 18 | 72, 578; 4 | 72, 423; 3 | 65, 169 |
| 10 to 30 s after an overload | 194, 528; 172 | 108, 633; 125 | 71, 164; 72 | | 72, 163 |
| The others, beside a receiver at 4 Mbit/s | 2,867, 6,644 | 394, 1,354 | | 68, 387 | |
| All, beside a sender at 2 Mbit/s | 92, 5,976 | 105, 7,304 | | 66, 168 | |

Those first forms harmed links that really are narrow, and were made more careful, which gave some of the gain back:

| First form | Harm | In the patch |
| --- | --- | --- |
| Halve after any burst with a short queue | Small frames on a link of four times its traffic waited 161 ms, not 10 | Only after two such bursts, if most packets waited under 3 ms, and not on a detour or soon after drops |
| Relieve any half that is slower than the other could be | On cables of 1.5 times their traffic, small frames' p99 rose from 94 to 136 ms | Only one that would take over 1.4 s |
| One late packet convicts a receiver | 150 ms of jitter gave every peer its own rate, and frames took 4.7 s | Three in a row |

With those three, the receiver's case was back at 461 ms for nine in ten. Change 4 and halving of wide bursts after drops together brought it to 92.

### Why it is not shipped

With the patch the overlay's tests pass, and so do `NarrowCableTest`, `SlowSnapshotTest` and `LargeResultsTest`. But `NarrowConsoleLinkTest` offers a healed node's link of 2 Mbit/s too much, where 2.5 is allowed:

| Mbit/s offered, seeds 1 to 3 | |
| --- | --- |
| The patch | 5.2, 2.9, 2.6 |
| Without the pairs of relays in one region | 3.1, 3.2, 2.7 |
| Without the witnesses | 4.1, 3.0, and under 2.5 |
| Without both | All under 2.5 |

Switching the other changes off made no difference. Seed 4 offers 3.5 Mbit/s with no patch at all.
We suspect `foundLinkClear`: a loss that a witness clears slows nobody, unless the peer also gets its own bottleneck, and that takes three slow answers. Such a loss should convict the peer. That may be what loses control messages too.
The patch has not been through the simulator or run on real processes, and the first table was not measured again in its last form.

**The cost.** A node keeps 64 samples for each bottleneck, and reads them for each acknowledgement. We did not time that. A link that narrows without dropping anything is told to the neighbours two bursts later. No format changed.

## Cuts and caps: not mended

| Late frames, and the worst in ms | Seeds | Before | With changes 1 to 3, and the rule for cuts |
| --- | --- | --- | --- |
| A full cable is cut | 36 | 100; 3,138 | 90; 4,391 |
| A link flaps beside 100 ms of jitter | 36 | 97; 3,125 | 82; 3,889 |

So the counts are a little lower, and the worst seeds are worse. Any change to the overlay draws these cases again, and the tests that bound them on one seed failed for about half of our variants. They pass with the patch, which shows little.

**A full cable's cut,** in the trace of a frame of 3.8 s:

| Seconds | Went on |
| --- | --- |
| 0.25 | The head start for small frames |
| 0.65 | The timeout, of which 0.25 was for an answer that a jam on the way back had made late a second before |
| 0.4 | The standby proved itself, as it must for a peer that has been late |
| 1.0 | Both senders put two windows, 52 kB, onto a detour of 30 kB/s in 0.3 s, and learnt of the overflow after its round trip |
| 1.5 | Sending again, over the same detours |

With the best knowledge it would be about 1.5 s: the head start, one timeout, 26 kB over the detours' spare 85 kB/s, and their distance. What is missing is the detours' capacity, which nothing measures before the cut.

**When all links narrow at once,** the first burst overflows, the second leaves before the first's queue is believed, and the lost packets take detours that are as full.

| Tried | Late frames, without and with | Patch |
| --- | --- | --- |
| Believe a delay at once if it has risen in four answers running, and one late answer after a run of losses | All narrow, 16 seeds: 103, 135 | [ramp](../experiments/overlay/believe-a-ramp.diff) |
| Spread a detour's first burst by the windows that it holds | Full cable, 36 seeds: 90, 100. Flaps: 82, 110 | [backlog](../experiments/overlay/detours-by-backlog.diff) |
| No proof from the standby if the late answer was late on its way back | 90, 95 | The same |
| Aim at a longer queue where nothing has been dropped | Flaps, 24 seeds: 72, 66 | One constant, not kept |
| A direct path that has just been cut doesn't stand in | Flaps, 36 seeds: 97, 98 | One condition, not kept |

We had expected the first to work. Our reading is that believing sooner only throttles sooner, and the late frames come from a link that stands idle while its senders wait.

**On 390 machines,** before these changes, caps of twice each sender's traffic made the heavy queries late with no cut at all. Their frames are ready about 0.7 s into the second, the bytes need 0.5 s, and the pacer took 0.8 s or more. We did not reproduce that or mend it.
A head start is useless so late in the second, and that is the first thing to try.

**Two relays in one region** are tried by the patch in every order, where there is only one other region. That was [built earlier](deadlines.md).

## Catch-up

A receiver is 35 windows behind on 16 streams from 32 senders, and its own link has 1.5 times its traffic. It could be level after 70 s.

| | Windows behind after 120 s | The others' p99 rises by, ms |
| --- | --- | --- |
| Before | 34 to 42 | 4 at most |
| Changes 1 to 4 | 53 to 63 | 4 |
| **And at a fetch's rate, where live bursts have shown room** | **22 to 38** | **5** |
| And with 40 ms more of queue allowed | 11 to 29 | 5 |

**So it harms nobody, and still doesn't catch up.** Trains filled 55% of that link, and standing still takes 67%. Each stall makes a sender back off, and the stage goes at the pace of its slowest sender.
The receiver knows its link and its slowest input, so it should grant the rates. The patch leaves out the last row, since on a shared cable that queue would be the live frames' too.

On a shared cable that has proved its limit, the patch's trains start at a third of what the live bursts' rate would carry in the time that they leave, and not at two packets.
With every cable at 1.5 times its traffic, a replica is level after 26 to 41 s, where it took 37 to 64. Large frames' p99 then changes by -12 to 163 ms in six seeds, and did by -136 to 221 in five. It moves by 350 ms between seeds with no laggard at all.

## Control messages

With the patch, a receiver whose link has a quarter of its traffic got 108 of 120 control messages, where it got 79. Senders whose packets are all dropped there take that for a cut, and a message is given up after 5 s with no path.
