# What wakes a node, and how little it could

## The problem

Most nodes of the main job are nearly idle, and the profile of 0.4 gave the overlay and its timers the largest share of an idle node. It did not
say which packets and timers those were. [The census](../benchmarks/census/README.md) counts them on real processes. All CPU figures here are
single runs on a shared machine, so trust the counts more.

A pass of the loop costs 80 to 95 µs before it does anything, and 200 to 300 with one small datagram, since the code is cold. Sending in a pass
that runs anyway adds about 20. So the unit to save is the waking, and a timer that holds an acknowledgement back costs more than the packet would.

| Wakings a second, by their cause | Idle, before | After | The main job, before | After |
| --- | --- | --- | --- | --- |
| A datagram | 29 | 16 | 35 | 19 |
| The overlay's alarms, mostly held acknowledgements | 11 | 1.3 | 8.5 | 1.1 |
| The ticks of overlay, control and replicas | 3.6 | 1.5 | 2.9 | 1.1 |
| Datagrams sent, with those relayed | 41 | 23 | 80 | 63 |
| Those less large frames' own | 41 | 23 | 49 | 32 |
| The CPU of the loop, ms/s, with the counters | 16.3 | 12.4 | | |

Idle is 15 nodes with Lanternet's queries and no probe. The main job is 27 nodes with 22 probes each. There the rest is the trio's: 79 wakings for
records and 25 for syncs took 37 of the loop's 61 ms/s, against 15 for the three rows above. So our first guess, that the overlay was the
main job's largest cost, holds only for an idle node.

## The floor

A pair of nodes needs one packet there for each window, and one back, because a sender finds a dead path only by a missing answer. A site's
nodes need one beat each way. An idle node had 9.5 packets of frames and copies to send, and 2 beats, so with answers, visits and the catalog's members its floor is about
21. It sends 23. Anything less needs fewer pairs, which is the placer's business.

## What was built

| Change | Saves, for an idle node |
| --- | --- |
| A cursor rides on the acknowledgement of every second small frame. It used to go in a round of its own, every 2 s. | With the next row, 5 packets a second |
| Cursors and beats ask for no answer for 1.2 s, so the next second's packet carries it. | 2 more inside the site, and most alarms |
| A node has one alarm for all held acknowledgements, and alarms move when their cause has gone. | With the last row, 10 wakings |
| The three ticks share [one beat](../modules/platform/src/main/java/dev/braid/platform/Beat.java). | 2 wakings |
| A tick leaves a calm peer or subscription alone. | 40 flushes and 10 settlings, which are 1.4 ms/s |
| A pledge with no ceilings gets no answer. | 2 packets on a node with no replica |
| A late answer ends the detours that its silence opened, inside a region. They stayed for 10 s, with copies and probes. | 6 to 8 packets on a busy machine, and none on a quiet one |

The rows were counted by kind in one run with all of them, not built one at a time.

Frames and other messages are acknowledged as soon as before, so their dead paths are found as fast. A cut inside a site that only beats cross is found
about 0.15 s later than it was: the worst gap between beats is under 1.4 s, where a mate is missed after 2.5.

With the loop's and the trio's own changes too, at ef0bc1b0, `idle.py` gives 11.7 and 12.5 ms/s for a whole idle node, against 18.3 and 20.5 for 0.4. The aim was 10,
from a figure of 40 that this method doesn't reproduce. Compilers still take 2, and the loop 8.8 in 36 wakings, of which about half are datagrams.

## What went wrong

- **A one-way cut took 2.2 s.** The end whose packets were lost still got the answer to its last beat. The other end knew first, and was probing a
  detour. So such a probe from a near peer now makes this end probe too.
- **A cut between two machines on a jammed cable** took 3.7 s in the median of 8 seeds, against 0.3. We did not trace why. A congested node now asks for
  prompt answers as before, which gave 0.5 s.
- **Judges on the same beat look at the worst moment.** Reports arrived just after the placer's tick, so every threshold of whole seconds passed
  a second late. The catalog's members keep a tick of their own.
- **The ticks no longer sampled stalls** while frames arrive. The alarm for acknowledgements now does.

New timing also drew new cases from old seeds, and these were faults of 0.4:

| Found by | Cause | Now |
| --- | --- | --- |
| `StarvedNodesTest.briefStalls`, which 0.4 fails for 4 seeds of 8 | A burst that timed out counted as dropped even when it had arrived. One stall of the receiver spread bursts over 650 ms, for 25 s. | The drop is taken back. None of 16 seeds fails, and the median seed's worst large frame takes 411 ms, against 793. |
| `NarrowCableTest` | Catch-up took routes through two relays that passed a third region and still crossed the narrow link. | It takes none with such a hop. |
| `PacingTest` | After a pause, the placer compared a member's old report with its mates' new ones, and moved a seal mark. | It allows for a report's age. |

## Not built

- **Answering a copy on a detour only every second time** would save 2 packets in 47, and find a dead standby 1.2 s later.
- **Halves of large frames inside a region** would save about 0.7 ms/s, but `anomalies` would wait 250 ms whenever a sender dies.
- **Lazy answers to status polls.** With a dead probe every second or two, polls add 5 messages and 13 wakings a second. A third of their packets could go,
  but under a one-way cut a live replica would pass for silent. Better: let a sender say unasked, once, that its window is late and for whom it waits.
- **Answers to pledges on the next beat** would use up one of a ceiling's five windows of slack, for packets that mostly share the beat's waking.

## Delay

[The trace](../benchmarks/window-trace/README.md) at 5059f6a0, with the outside checker on 22 cores of a quiet machine, once each. The runs were cut to 45 s, and `crash`
to its three single kills. The floor is 146 ms.

| ms | `healthy` | `lossy` | `crash` |
| --- | --- | --- | --- |
| `fault_p99_ms` above the floor | 75 | 99 | 99 |
| The aim, and 0.4's full runs | 50, 94 | 100, about 150 | 150, about 340 |
| Medians for the slowest console site: the seal | 18 | 20 | 19 |
| Reading, three stages and rendering | 6 | 5 | 6 |
| Three hops, beyond their paths' delay | 4 | 10 | 4 |
| The paths' delay, less the floor | 23 | 23 | 23 |

The gain is the seal's, which took 48. The overlay adds 4 ms, with the network's jitter. `healthy` misses its aim because the way through a region's replica and a
final one is 23 ms longer than the direct path, which with the seal leaves nothing for the tail. The checker charges 10 ms for each hop between sites, so the
next step is in placement: fewer hops for the farthest sites.

Beside those runs, `dead-detour`, `large-packets`, `two-machines`, `one-way` and `heal` of `scenarios/network` held. **`two-relays` broke a promise:** `region_health` took 2,419 ms
in the cut. It had held by luck before, and [is mended](detours.md#two-relays).

## Growth with the cluster

`Packets.java`, with the simulator's six queries and one seed. Datagrams a second, in and out, and the peers that get one at least every other second:

| Nodes | Median node | Mean | Busiest | Most peers |
| --- | --- | --- | --- | --- |
| 151, in 0.4 | 107 | 117 | 330 | 72 |
| 48 | 87 | 94 | 218 | 37 |
| 151 | 81 | 89 | 286 | 70 |
| 1,000, four to a site | 29 | 52 | 419 | 188 |

The mean node doesn't grow, but the busiest has twice the packets and five times the peers, where half more is the aim. What grows is the fan-in: a region's
replica hears two members of every trio of its region, and a final replica serves every console node. No packing helps with that. The next step is a stage that
merges about eight trios' partial aggregates on the way, and console nodes that pass results on to their site's mates. Each adds a hop, so only regions
above that size should have it.
