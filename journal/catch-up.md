# Pacing and catch-up

The mechanisms that set rates here have since been replaced: see [one controller](one-controller.md).

Figures are from the virtual world, in ms, as the range over three seeds. The job is that of
[transport-and-coding](transport-and-coding.md). `experiments/overlay` has each alternative.

## Bursts that are over before their feedback

All streams send at the end of the same second, and many share a cable. A burst is shorter than its round trip, so a
congestion window can't shape it. The queue that it builds delays the small frames of every query.

A flow therefore controls a time, not a rate. If all flows spread their bursts over T and the cable needs D for them, the
queue peaks at D - T, and every flow sees that same peak whatever its size. Each adds the peak, less 20 ms, to its T for
the next second. No flow needs to know the cable's capacity or the others.

| The Atlantic is cut, and detours are capped at 2.5 times their usual traffic plus its own | Small p99 | Large, worst | Mbit/s |
| --- | --- | --- | --- |
| Congestion window only | 457-484 | 1,870-2,473 | 22.7-24.2 |
| **Spread** | 211-221 | 923-1,101 | 12.7 |

Without a cap T falls to zero within five seconds, and both are equal. With one cable at 1.3 times its traffic, the
unpaced version had the *faster* large frames (p99 about 515 against 880), because its timeouts pushed them onto uncapped
detours, at a third more traffic and with slower small frames.

One fault took long to find. A cap that appears at once sets off timeouts, and packets that had been given up on taught
the pacer nothing. So T stayed short, and whether a run settled or kept lurching onto detours depended on the seed. Late
answers now count.

Telling overflow from random loss went wrong once too. Any loss with more than 30 ms over the least delay of the last half
minute counted as overflow, so a lossy path that had merely become longer lost its repair symbols and spilled onto detours.
In the test with 20 to 300 ms paths its worst large frame took 1,730 ms. A delay that never drains now counts only with
more than 8% loss, and that frame takes 1,097 ms.

## The flood

A receiver 30 windows behind pulls 1.8 MB over a capped cable, in which live traffic goes on. The target is to move the
live p99 by at most 25 ms. The table gives the rise for the streams on that cable, against the same run with no catch-up.

| Attempt | Cap 1.3x: small | large | takes | Cap 4x: small | large | takes |
| --- | --- | --- | --- | --- | --- | --- |
| No lane for catch-up | +90 to +145 | +2,400 to +2,800 | 5 s | +109 to +157 | +1,500 to +1,900 | 4 s |
| 1. A rate that yields to delay (one seed) | +88 | +281 | 124 s | +4 | +653 | 8 s |
| 2. A map of the second, from tiny probes (one seed) | did not finish in 180 s | | | +8 | +244 | 11 s |
| 3. A map from the node's own live sending (one seed) | +88 | +125 | 149 s | +28 | +20 | 17 s |
| **4. The same, growing once a second** | -8 to 0 | 0 to +18 | 101-124 s | 0 | -2 to +3 | 10-11 s |

1. Yielding to delay comes too late. The live burst is over before the sender hears of the queue, and the live flows have
   meanwhile lengthened their spread.
2. So we had catch-up avoid the parts of the second where a probe met a queue. A trace showed why that fails: well-paced
   live traffic fills the cable with *no* queue. Probes saw 0 to 4 ms, catch-up moved in, and the queue went to 130 ms, every
   other second.
3. A sender needn't measure when the cable is busy. It sends live frames to the same region itself, usually the same
   stream to the laggard's twin, and all flows on a cable have about the same spread. The longest spread was cut from 900
   to 810 ms to leave a gap. This still failed, through a bug: the rate grew on the first answer of each gap, and the later
   ones, which showed the queue, were discarded as older than the change.
4. Near its limit the rate must now hold for a whole second before it grows.

With three laggards at once under the tight cap, the rises were at most 3 and 21 ms. With the fourth attempt's rate control
but no map, the large frames' rise under the tight cap was 53 to 64 ms, so both parts are needed. With bandwidth to spare
the backlog takes 2 s.

## Busy machines

On a starved real cluster, snapshots took 21 to 35 s that took 0.8 s later on. A datagram that waits for the receiver's
loop looks like one that waited in a cable, and each such sample closed a part of the second for 8 s. With stalls of up to
100 ms in the virtual world, 2 MB took 8.5 s inside a region and did not cross an ocean in a minute. Asking the delay to
repeat did not help. The receiver knows how late its own timers run, so it now says so in each acknowledgement, and that
much is not counted as queue. Inside a region delay counts only after an overflow. The two transfers take 1.0 and 3.1 s.

Bulk had the same fault for longer. Its spread took the receiver's stalls for a queue, and its pacer lost the time for which
its own timer was late. With stalls of up to 150 ms, large frames' p99 was 1,713 ms (one seed). With both counted it is 362 to 483.

## When the protection is the flood

A real run with the detours capped at 1.25 times their traffic, and the Atlantic cut, went from 6 to 29 Mbit/s offered and
5.8 s late. The overlay's test job had hidden it, being nine tenths bulk. In Lanternet's traffic small frames are about half, and
nothing paced them, their copies or their probes. A job with the traced sizes collapsed too, a little with the old code and
badly with the new second copies, which were still on from a spell of loss.

A flow of two packets a second can't see a jam, so a node's flows now pool what they meet. In a jam nothing is sent for
safety's sake, timeouts allow for the queue, and bulk waits 150 ms for the small frames. At 0dc9914:

| Tight caps and a cut, usually 3.2 Mbit/s | Small p99 | Large p99 | Mbit/s |
| --- | --- | --- | --- |
| Blind to jams | 447-1,030 | 2,269-4,563 | 5.0-5.6 |
| **Aware** | 250-258 | 973-1,027 | 4.0 |
| Blind, after a spell of loss | 1,585-1,778 | 9,413-11,269 | 8.1-8.9 |
| **Aware**, after loss | 302-397 | 1,102-2,158 | 4.3-4.7 |

The outside checker's `ocean-cut` then had every window on time under both its caps. The first version took a path that had
merely grown longer for a jam, the same mistake as above, and the same test caught it.

The next run was meant to measure the flood on real processes, with all ten cables at 1.3 times their traffic, 0.2 Mbit/s at least. It
collapsed before any replica was behind: 63 s late, at 20 to 50 Mbit/s offered, with every answer exact. In the virtual world
the first release did the same. Counting bytes by kind showed the cause. Every flow that lost a packet opened three detours, whose
probes and answers came to 260 kB/s where all usual traffic was 400. And a backlog raised the rate, being taken for the burst.

| Every cable at 1.3 times its traffic | Mbit/s in the first 40 s | Then |
| --- | --- | --- |
| The first release (usually 4.0) | 12.4-12.6 | No recovery |
| 0dc9914 (usually 3.2) | 9.3-9.6 | No recovery |
| A jammed path isn't suspected, and bulk keeps to one window a second | 6.7-7.1 | No recovery |
| And flows with no bulk keep no detours | 4.5-4.9 | Large frames still 2 to 3 s late |
| **And nobody asks for whole frames early, and a jammed path may be silent for 5 s** | 3.9-4.0 | On time after 15 to 45 s |

Letting bulk go at 1.5 windows a second brought the collapse back in one seed of three. One window a second starved nodes that
only stall, whose large frames fell 18 s behind, so that limit is off while either end reports stalls. These last changes were
measured in the virtual world only.

In that same real run, a site was cut off for 30 s, without caps. All 30 windows of `anomalies` reached the consoles within
0.7 s of the heal, and those of `worst_prefixes` within 1.7 s.

On real processes at ba60e33 the jam was smaller, but still there: 10 to 18 Mbit/s offered against the usual 4, and `anomalies` 23 s late.
[Narrow cables](narrow-cables.md) has the cause and the cure.

## A node that wakes

In the outside checker's `lagging-replica`, one window took 602 ms, against about 300 around it, just as the frozen node
woke. Our reading is that it first asks for its missed frames as needed, not yet knowing that its twin is ahead. Stretching
a burst that is much larger than the last helped little in a trial (small frames' worst 589 to 410 ms, large ones worse),
and was not kept. A node that has stood still for 3 s now asks for everything as catch-up for its first second. That was not
measured alone.

A weak spot is a sender with no live bulk of its own to that region, such as one that only sends a snapshot. It falls
back on the queues that it meets itself. With one of the two senders like that, large frames' p99 rose by 7 to 97 ms (one
seed).
