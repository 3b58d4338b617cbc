# Detours

Relays no longer grant room ahead: see [one controller](one-controller.md).

Figures are from the virtual world unless marked, in ms, as the range over three seeds at commit 5fdad3e. The job is that
of [transport-and-coding](transport-and-coding.md). `experiments/overlay` has each alternative.

## Noticing a cut

Frames come once a second, so a flow may learn of a cut only when a frame goes unanswered. A round trip and then a detour
would use most of the 350 ms that the target allows above the floor.

| Small frames | Mbit/s, healthy | Ocean cut, worst | Detours die in turn, p99 | worst | Flapping, worst | Large frames in the cut, worst |
| --- | --- | --- | --- | --- | --- | --- |
| Second path on suspicion | 9.0 | 346-370 | 313-319 | 435-442 | 346-370 | 744-762 |
| The same, with 10 probes a second | 12.0 | 170-174 | 263-265 | 281-321 | 248-264 | 572-592 |
| **A copy always on a second path** | 9.8 | 202-236 | 263-268 | 264-268 | 202-236 | 728-758 |

The probes look better in the plain cut than they are, because that test cuts 700 ms before the next frame; the flapping
column has cuts at all moments. They cost four times the bytes of the copies, and wake every node tens of times a second.
The copy also keeps its standby proven with real data. Its worst case is a standby that was drawn through Oceania. We took
the copy, for small frames between regions only. Large frames pay one timeout.

The design has each direction stand alone. Answering by the way a packet came would have made a one-way cut a two-way
one, and letting the receiver choose would leave it unaware that its acknowledgements are lost. So the sender names both
ways, and under a one-way cut the data stays direct while only the answers detour.

## The herd

576 streams of 30 KB cross the Atlantic when it is cut. Each of the 36 possible relays has a 50 Mbit/s port.

| Relay choice | p50 | Worst | Relays' own frames, worst (147 before) | Busiest relay, MB/s offered |
| --- | --- | --- | --- | --- |
| The shortest, no splitting, no admission | 2,604-2,900 | over 9,900 | 1,729-2,110 | 29-35 |
| **Weighted random, split over regions** | 309-314 | 793-798 | 147 | 1.2-1.4 |

The naive choice also more than doubled the traffic, by resending. Where capacity is no problem it is the better one: in
the 40-stream job with capped detours its small frames' p99 was 183-194 against 211-221.

No relay had to refuse anything in that run. The spreading did the work, and admission is a safeguard, tested apart with
relays whose CPU is full. So at first relays granted no budgets ahead, as the design had suggested.

That changed once [small frames](small-frames.md) drew their flows to the few quickest relays. A standby's packets now carry
the flow's rate, in four bits that were free, and a relay grants half its budget to each pair of regions. Claims on different
cables aren't added up, since they would be nearly all hypothetical. The same herd with a small stream on every flow, at a84cd5f:

| Frames | Grants | p99 | Worst | Relays' own frames, worst | MB refused in the cut |
| --- | --- | --- | --- | --- | --- |
| 30 KB | None | 781-795 | 838-1,012 | 147 | 0 |
| 30 KB | **Ahead** | 715-724 | 793-811 | 147 | 0 |
| 75 KB | None | 1,673-1,760 | 2,146-3,041 | 183-226 | 36-45 |
| 75 KB | **Ahead** | 1,071-1,110 | 1,304-1,775 | 176-185 | 2-3 |

On real processes, the lab's `herd` scenario (33 nodes, 577 subscriptions across the cut, capped detours) had every answer
exact, a fault p99 of 864 ms for `anomalies`, and all nine relays in use. At 0dc9914 its p99 was 338 ms, with all 4,500
answers exact and all nine relays in use (one run). It had 2,354 subscriptions in all; those across the cut were not counted again.

## Flapping

Over a minute of uneven flaps, a flow made 22 route changes with no hold-down, and 3 with it. The surprise was that the 22
hurt little: small frames were no later, large ones had a p99 of 566-587 against 524-538, and traffic was 7% lower, since
copies hide a wrong choice. The first rule, one chosen change in 31 s, allowed five in a minute. Now a flow chooses only
if it has made at most two in the last minute.

## The storm that we caused

The first run of 45 cold processes on one machine sent 100 to 260 Mbit/s between regions while no window was being sealed.
Every network fault had passed in the virtual world, where nodes were never slow. A starved peer looks like a dead path:
each timeout resent everything on all detours, ingest's copies inside a site included, and a detour's longer timeout let it
"prove" itself just as the peer woke. Flows inside a site then stayed overseas for their hold-down.

Stalling every node at random, for up to 1.5 s, reproduced it: 5.2 times the traffic between regions. It is 1.3 times with
these rules:

- A late answer lengthens all timeouts to that peer, fading over 8 s.
- Only small frames are ever copied. Messages wait until a probe shows that the peer answers on the detour what it has not
  answered directly.
- A suspect path has only a few packets in flight.
- Paths are compared by their quickest recent answer, not the median.
- A site's traffic goes direct whenever that path answers.

The first version of the second rule asked for proof newer than the *last* missed packet, and left flows with no path for
up to 1.8 s in a real cut. It has to be the first.

## On real processes

The outside checker at commit ab0f6a7, 45 processes, one run each, on a machine that other work kept 60 to 100% busy.
Delays are for `anomalies`, and the floor is 146 ms (291 in `harsh`). Outside the faults, windows took 210 to 390 ms in
these runs, so the machine accounts for much of every figure.

| Scenario | p99 | Target | Worst | Target | Notes |
| --- | --- | --- | --- | --- | --- |
| `ocean-cut` | 394 | 496 | 406 | 1,000 | Every window of all queries within 2 s, also under the tighter caps. An earlier run was invalid: the machine was full. |
| `flapping` | 325 | 496 | 338 | 1,000 | |
| `dead-detour`, whole run | 683 | 496 | 738 | 1,000 | The three slow windows came before the first cut, and the rest took under 480. In the third, a site gave up on live sources, which failed the run. At e47da02 it passed, with 459 and 483. |
| `harsh` | 560 | | 586 | | All windows on time, where 99% must be. |
| `lagging-replica` | 559 | 296 | 602 | 496 | See [catch-up](catch-up.md). An earlier run was invalid. |
| `lossy` | 3,695 | 246 | 3,814 | 496 | The first three windows, with the machine full. The last 30 took 250 to 380 ms. |

Traffic between regions was 5.2 to 6.1 Mbit/s in all of them.

## Two relays

`scenarios/network/two-relays.yaml` once had a window of 2,419 ms. Pairs of relays were drawn at random, four at each tick, and only once the direct path had missed
three answers. We first meant to read the pair from route reports. But a node swaps one every 3 s, so at a fresh cut they all say that everything is up.

Five regions have only six ordered pairs of third regions. So a flow now tries each of them once, as soon as its usual path and one detour have both missed an answer.
A node that loses packets waits for a second miss, and one that is congested or has a slow peer doesn't search at all. Random draws remain for what no pair of regions solves.

| Worst frame of 12 seeds while the way is sought, ms | Small: median seed; worst | Large |
| --- | --- | --- |
| Random pairs | 2,341; 5,618 | 2,626; 2,860 |
| Every pair, after two misses | 1,578; 1,665 | 1,796; 1,872 |
| **After one** | 810; 825 | 1,803; 1,841 |

The second row made the cut of a full cable worse: 4,367 ms, where its test allows 4,000. We suspected pairs that worked, stayed, and took bulk over a third cable. Now a pair
is dropped while a single relay works, and the test holds.

## Smaller findings

- A path that drops only large packets passes every probe. So a path must carry a packet as large as the one it lost.
- With a region reachable only through two relays, fully random pairs took up to 7.5 s to get small frames through. Drawing
  them from two different third regions takes 2 to 5 s. [A search in order](#two-relays) replaced that.
- Every first contact used to nominate four detours, because an untried direct path counted as unwell. That was seven
  eighths of an idle node's traffic in a large cluster.
- Under loss in runs of 8 packets a flow made up to 8 route changes in a minute. The virtual world counts a run in packets,
  so for a quiet flow it is an outage of seconds. Now a path's last chance is a train of eight probes, each recent change buys a
  silent path another second, and a fifth change waits. Six seeds had 3 or 4 changes, and 11.8 to 12.8 Mbit/s instead of 13.1 to 15.0.
  The count is of the route that a flow relies on. While that is silent its packets do take other paths, which `braid routes` shows.
- Asking every standby after 1.5 s without a frame had been put off to 2.5 s, for fear of the storm, which made a stall of both
  racers a second longer. Now one standby is asked after 1.5 s and the rest after 2.5 s, and the test has its limit of 1,200 ms again.

## Paths, as built

A path is a way there and a way back, each direct or through one or two relays. So a cut in one direction moves only
that direction. Only acknowledged packets prove a path, and only packets as large as those it has lost, which catches an MTU black hole.

| State | Entered when | Then |
| --- | --- | --- |
| Untried | A relay is nominated | It is probed. |
| Up | A packet is acknowledged | It carries traffic, or stands by. |
| Suspect | A packet is unanswered for about a round trip, or a beat or cursor for 1.2 s more | Standbys take over, and the flow tries relays in other regions. Inside a site it tries the third node. |
| Down | Three silences come in a row | The flow changes its route, if the peer answers on another path. |

An answer that comes after its timeout shows a busy peer, not a cut, so timeouts to that peer grow, and detours inside a region are dropped.
When no single relay works, the flow tries random routes through two.

Route changes are damped. A flow returns to the direct path once that has been steady for 8 s, doubling to 128 s with each relapse. It leaves a working
path only for one that stays a third faster. After four changes in a minute it keeps even a silent route, and other paths stand in for it.

## Relays, as built

Each node visits its share of the other sites, one every 3 s, to measure the delay for the placer and to swap *route reports*. A report gives the node's spare
capacity, and the state of its way to each region, so neither its size nor the rate grows with the cluster. Reports only nominate relays. Flows draw them at
random, weighted by shortness and spare capacity, so that a cut doesn't send them all to the same one. A light flow with small frames draws among the quickest.
Bulk is split over all detours of similar length.

A relay offers half of its spare CPU, which is 40 MB/s when it is idle and at least 0.4 MB/s. `relay_mbit` in the cluster file sets a lower
limit, for machines whose traffic is metered. Its links need no setting, since senders see their queues as those of any bottleneck.

When senders want more than that, the relay tells each its max-min fair share. A sender keeps the path, holds its bulk to that share, and adds another relay.
When all relays together are too few, small frames and the frames of protected queries still pass, and the other queries fall behind together.
