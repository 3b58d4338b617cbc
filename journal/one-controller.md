# One controller for each bottleneck

Catch-up and the signs of a short queue have since changed: see [trains](catch-up-trains.md).

## The problem

Each failed run had added a rule to the overlay, until five mechanisms set rates, each for one flow. Three failures were left. Relays that really filled
made flows hop between them. Links that all narrowed at once made windows seconds late. And a replica 30 s behind needed three minutes to catch up.

## The race

[`Race`](../experiments/overlay/Race.java) runs any overlay through seven cases in the virtual world, with 8 seeds each. Its 32 random networks cap half of the
links at 1.25 to 5 times their traffic, behind queues of 40 to 400 ms, and draw loss, jitter, long paths and a cut. *Late* is the mean share of
frames over 900 ms (small) or 1,700 ms (large), the two kinds weighing equally. The three new candidates have the same pacer, paths and relays, and differ in the estimate:

- **Spread.** The rate is what waits divided by a time, and the queue is added to that time. This is the old idea, now shared by a node's flows, and free to exceed a second.
- **Delivery rate.** The rate is what the last burst delivered if it met a queue, and otherwise grows.
- **Receiver credit.** A receiver measures what all senders of a region delivered, and grants each a part in its acknowledgements.

| Late, per thousand | Before (c1f8c3e) | **Spread** (08eac78) | Delivery rate | Receiver credit |
| --- | --- | --- | --- | --- |
| Every link at 1.3 times its traffic, onset included | 89 | **13.5** | 131 | 381 |
| An ocean cut, with tight detours | 7.3 | **2.4** | 16 | 150 |
| One link far too narrow | 3.5 | 0.6 | 0.6 | **0** |
| Three relays at 70% of their capacity | 2.8 | **0** | 0 | 0 |
| The same at 90% | 262 | **0** | 6.8 | 0 |
| Random networks | 2.2 | **1.7** | 5.7 | 121 |
| Seconds to catch up 35 windows, median and most | 127, 138 | 78, 88 | 46, 151 | **37, 37** |

| Median of the seeds, and the worst seed, ms | Before | Spread |
| --- | --- | --- |
| Every link narrow: small frames' p99 | 1,182, 1,467 | 356, 506 |
| Their worst | 2,634, 4,111 | 1,460, 2,454 |
| Large frames' worst | 4,703, 5,849 | 2,529, 2,873 |
| Tight cut: large frames' worst | 2,169, 3,184 | 2,006, 2,247 |
| Relays at 90%: large frames' worst | 8,221, 9,968 | 1,251, 1,551 |
| Their route changes | 24, 26 | 1, 1 |
| Random: small frames' worst | 643, 3,139 | **754**, 2,973 |
| Random: large frames' worst | 1,786, 3,823 | 1,555, **5,838** |

The race is not even: the winner was tuned on these cases and seeds, and each loser is a first version. Our reading of why they lose is that a rate doesn't follow
demand. A sender that once got a small share keeps it, while a time gives every sender a share in proportion to what it has to send. A receiver also sees only its own part of a link.
The losers' quick catch-up is more than the capped link has room for, so they must have spilled onto detours.

The old code's figures on single faults are kept: small frames' p99 is within 2 ms of it when healthy, lossy, cut, flapping and with dying detours. Large frames pay in a
cut, at a p99 of about 690 ms against 558, because their detours now let small frames go first. On capped detours the old code added 74 ms to small frames' p99 on all
of eight seeds. The new one did so on five, and added 75, 86 and 129 ms on the others.

## What each change gained

Late frames per thousand with every link narrow, as the changes came:

| Change | Late |
| --- | --- |
| Before | 89 |
| One estimate for each bottleneck, a spread that may exceed a second, and hedges in a lane of their own | 42 |
| A timeout beside a queue is overflow. Two paths that each meet a queue are believed. No padded probes in congestion. | 25 |
| Raising the spread further after a loss | 25 |
| A suspect path takes one packet of bulk, not four. One silence tries one detour, not four. Only the main path gets a train of probes. | 13 |

The estimate was never the main fault. A log of one link's packets showed retransmissions leaving unpaced, and probes with their answers at five times their usual bytes. A sender
whose burst is lost whole has no delay to learn from, so it must send little until it has.

Two wrong turns are worth knowing. With the spread unbounded, random loss beside the queue that we aim at counted as overflow, and one random network ran 8 s late. Beyond a full second the spread
now grows only as far as the lost share proves. And reacting to a burst's *peak* queue never evens out two senders: we saw 220 and 690 ms stay so for minutes. The queue at the *end* of a sender's own burst does,
since the slow one's tail meets none.

## Relays

A refusal used to drop the path. Now a relay computes max-min fair shares each half second, and a sender that is told one keeps the path and adds a relay, even in the same region.
That worked at the first try. Grants made ahead of a cut are gone. Without them, heavy flows that also had small frames crowded the quickest relays (worst frame 1,185 to 1,713 ms, against 745). Letting
flows of over 60 kB/s draw by capacity brought that to about 910.

## Catch-up

We meant to have one lane that takes all spare time, and to drop the receiver's *insisting*. With two equal senders that worked. With real replicas (`NarrowCableTest`: five unequal senders,
300 ms round trip) it did not, because a replica moves at the pace of its slowest input.

| Design | Outcome in that test |
| --- | --- |
| One train a second at the measured delivery rate, after the live bulk | Never level. The link was 77% used, and standing still takes as much. |
| The same beside the live bulk | Not level after 310 s on the tight seeds. With a longer queue allowed, level after 155 s, with windows up to 430 ms slower. |
| An allowance of bytes inside the live burst | A small input starved while the others idled. |
| An allowance as a share of the backlog | Windows 30 to 250 ms slower, and half the seeds never level |
| An allowance in windows a second | Level on all 16 seeds, but 12 had a window 30 to 150 ms slower |
| The same, and no packet leaves that would still be queued when the second ends | 2 of 16 had a window 38 ms slower |
| **The same with four small cures** | At most 19 ms slower on all 16 seeds |

Each cure came from the trace of a seed that missed, so those 16 are no independent test. Catch-up keeps off a direct path whose flow has had to take detours. The allowance starts at 0.7
windows, and doesn't grow while it goes unused. And a burst that has time to spare still lets small frames go first. Nine seeds are level after 55 to 76 s, using detours, and the others after 175 to 211 s.

So the old ration's unit, windows, was right. What it lacked was the deadline. Trains remain for snapshots and for replicas that gain without insisting.

## On real processes

These ran on four cores of a machine with a load average of 70 to 180, once each, and with one node a site unless said. Runs of `flood`, `large-packets`,
`loss-or-jam` with three nodes a site and `fuller-relays` were 8 to 32 s late before any fault, and say nothing of timing. `dead-detour` with one node a site was up to 8.5 s late. Its cuts
then also split the trios, and the sites waited for sources.

| Scenario | Result |
| --- | --- |
| `full-relays`, with relays held to 3 and to 4 Mbit/s | Held. Relays refused 143 and 77 kB, no flow changed its route more than twice, and the slowest query's p99 was 996 and 1,268 ms. |
| `dead-detour`, three nodes a site | Held, with a worst window of 649 ms |
| `loss-or-jam` | Its limits on bytes held. It failed, with 0.97% of frames repaired where it asks for 1%, and with late windows before the cap while the nodes were still warming up. |
| The same with one more query that sends bulk, which it now has | Every window on time, but 1.17 times the usual bytes under the cap, where 1.1 is allowed |

## What is left

- The overlay is larger than before, by about a tenth. The estimates for bursts and trains, the allowance and a relay's share are four things that set a rate, though behind one pacer.
- Links that all narrow at once still make a window or two late. Small frames are lost in the first burst, and a timeout with both queues allowed for takes most of a second.
- One random network in 32 has a large frame of 5.8 s, where the old code's worst there was 2.7 s. We have not found why.

## The rules, as built

A node keeps one rate estimate for each *bottleneck*: the way straight to a region, or the way there through one relay. All its flows
that go that way pool their feedback and share that rate. The signal is one-way queueing delay, which each acknowledgement reports,
less any time that the receiver's process was stalled. Loss counts as congestion only beside a queue.

One pacer serves them, in this order:

| Lane | Holds | Sent |
| --- | --- | --- |
| Urgent | Control, small messages and small frames | At once |
| Bulk | Large messages, then large frames: protected queries first, then the oldest window | At the burst rate. On a link with a queue, it first lets small frames pass, for up to 200 ms. |
| Spare | The rest of a frame with which another sender is late | As bulk while the link has room, and otherwise as catch-up |
| Catch-up | Snapshots, and frames that the receiver's twin has passed | On detours, or in the time that the others leave |

A burst is over before its first acknowledgement returns, so a congestion window can't shape it. Each burst learns from the one before.
If all senders spread theirs over 300 ms, and the link needs 500 ms for them, the last packets wait 200 ms. Every sender sees that, and adds it to
its spread, less the 20 to 45 ms of queue that it aims at. The rate is what waits, divided by the spread. So nodes that know nothing of each other
settle within a second or two, each with a share in proportion to its demand. On a wide link the spread is zero.
A packet that would still be in the queue when the next second's small frames are ready waits at its sender until they have passed.

A node that sends only small frames meets no queue, yet it may have to take over a neighbour's bulk at any moment. So a node that finds a link full tells the others at its site, every 3 s.
For a minute after such news, a first burst is spread over the whole second.

| State of a bottleneck | Sign | What changes |
| --- | --- | --- |
| Clear | | |
| Queueing | 100 ms of queue | Nothing is sent for safety's sake: no repair symbols, no doubles, and no copies on detours that are full too. Timeouts allow for the queue. |
| Overflowing | That, and loss | A silence is no longer taken for a cut while the link delivers anything, because a detour would load two more links. |

In every state, a path whose peer has stopped answering has at most four packets of bulk under way. So a frozen receiver doesn't keep a link full.

A state ends 4 s after its last sign. If a link needs more than a second for a second's traffic, or goes on dropping packets however they are spread, bulk also takes detours that have room, until 6 s after its last queue.

Nothing is paced inside a site. Inside a region, or between machines that stall, delay counts as a queue only after packets have been lost in one.

## Lesser limits

- In 32 simulated networks with random caps, loss and a cut, the slowest large frame took 2.8 s.
- Small frames are never paced. If they alone overflow a link's queue, they pay a timeout or take their detour.
- A queue that holds under about 30 ms overflows unseen. That passes for random loss, and draws repair symbols.
- Repair symbols go on for about a minute after random loss has ended.
- Catch-up between regions starts at 8 kB a second, and takes about 5 s to reach 1 MB a second.
