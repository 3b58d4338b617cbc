# Placing and moving replicas

[Pacing](pacing.md) is about when to move, and [operations on real processes](operations.md) has the lab's runs.

## The problem

A window reaches a console when its slowest input has, by the quicker of two twins at each hop. Every hop costs at least
10 ms. Placement can't change a result, so the only risks are delay, traffic and churn.

## The cost

Each partition's pair is chosen by trying all pairs of sites, with everything else as it stands, in two passes. The cost, in
milliseconds, is 0.8 of the worst console's delay through the pair, 0.17 of that with the better twin lost, and 0.03 of
the mean, plus penalties for leaving the region, crowding a node and past failures.

It is the delay *through this partition*, not the query's. With the query's own maximum, two regions that tie for slowest
would each gain nothing by moving, and neither would.

## What the first placement costs

A short run never sees a move, so the first placement is the one that counts. On the outside checker's maps, by
[`FirstPlacement`](../experiments/placement), in ms of network above the floor, healthy / with the worst node lost:

| Query | Sites | First placement | After moves | Search for the best healthy | Search for the best with one lost |
| --- | --- | --- | --- | --- | --- |
| `anomalies` | 15 | +23 / +70 | The same | +20 / +109 | +20 / +70 |
| | 60 | +27 / +50 | The same | +16 / +137 | +27 / +41 |
| `worst_prefixes` | 15 | +80 / +140 | The same | +57 / +164 | +65 / +91 |
| | 60 | +66 / +125 | The same | +48 / +147 | +66 / +82 |

So for `anomalies` there is at most 11 ms to win when healthy, and that costs 87 when a twin dies. The rest is geography:
Asia's frames must meet at one site before they go to South America. The maps' delays follow the distance, which is also
the placer's first guess, so moves gain nothing. For `worst_prefixes` the searches put regions' stages on other continents,
which saves a hop and sends the sites' bulky frames over an ocean. We don't.

**The worst failure was a final replica, not a twin.** With one at each console site and none elsewhere, its gateways fell
back on another region's: +80 at 15 sites and +85 at 60, against +45 and +34 for a lost twin.

| Cure | |
| --- | --- |
| A second final at the same site | Would cost nothing when one dies. It was written first, and dropped: a final [may not read](suspension.md) the twin at its own site, so when the other twin dies both would stall. |
| A final at the nearest other site | Chosen. It makes 11 finals of 6 at 15 sites, and 17 of 12 at 60. Tokyo's nearest is 48 ms away at 15 sites, which is the +70. |

That rule about its own site also made single points of failure, which the cost of one pair can't see: a final on the node
of the twin that another final needs, or two zones' twins on one node. The search's arithmetic showed the first, in 9 of 20 maps.
A penalty of 8 ms cured those, but the simulator found that it lost to the penalty for a crowded node. Now they share a node only
if the site has no other, and `ok-to-stop` checks that some final keeps all its input.

## What no placement can win

The 15-site map's 23 ms above the floor are a third of what a healthy window may spend, so we looked again, exhaustively and with more
replicas (`least_delay.py`). The figure is the worst console's delay above the floor through one region's stage.

| Region | Two replicas at home, as placed | Three at home | Two anywhere | One at every site |
| --- | --- | --- | --- | --- |
| Asia, 15 sites | +23 | +23 | +20 | +18 |
| Oceania | +16 | +16 | +14 | +11 |
| South America | +10 | +10 | +10 | +10 |
| Asia, 60 sites | +27 | +27 | +16 | +16 |

At 15 sites, seven times the replicas would win 5 ms. A region's sites must meet somewhere, every hop costs 10 ms, and no site lies on the way from all
three Asian sites to São Paulo. Only a replica at the console's own site reaches the floor. Its final replica may not read it, and every site's bulky
frames would cross the oceans to every console site. Nothing was changed.

## Small clusters

With three sites, the outside checker's median had risen from 178 to 302 ms when final replicas stopped reading their own site. We took that for the price
of [the rule](suspension.md). The rule costs 21 ms there: New York's rows must go to Amsterdam and back. The other 129 were the placer's.

It judged each zone alone, by the quickest way to each console. Europe's twins stood in Amsterdam and Tokyo, and America's in New York and Tokyo.
Europe's counted on New York's final replica to serve Amsterdam, and America's on Amsterdam's to serve New York. But each of those finals was waiting
for its own rows to come back from Tokyo. Now, if the final stage has several inputs, a twin at a console site counts for nothing towards that
site's healthy delay. For `anomalies`, in ms above the floor, healthy / with the worst node lost:

| Sites, and those with consoles | Before | Now |
| --- | --- | --- |
| 3, 2 | +150 / +236 | +21 / +171 |
| 3, 3 | +150 / a stall | +110 / +151 |
| 4, 2 | +76 / +130 | +44 / +98 |
| 5, 2 | +32 / +87 | +0 / +69 |
| 5, 5 | +69 / a stall | +0 / +69 |
| 6 to 60 sites, eight maps | | The same |

On real processes, in two pairs of runs of `smoke` on a busy machine, the median went from 347 to 220 ms and from 310 to 200, and the p99 from 455 to 324 and
from 345 to 299. Traffic between regions rose by 3%. A third pass over the stages gained nothing for `anomalies`, and was dropped.

## From a bad placement

[experiments/placement](../experiments/placement) runs whole members in the virtual world, with empty windows. It starts from
the worst placement that annealing finds, and compares the p99 after two minutes with that of the best one it finds.
The search knows the true delays, may use any site, and cares only for the healthy delay. The aim is 10%.

| Seed | Query | Bad | After 2 min | Offline best | Above it | In the first release |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `anomalies` | 322 ms | 181 | 182 | -0.5% | +5.8% |
| 1 | `worst_prefixes` | 458 | 238 | 235 | +1.3% | +5.5% |
| 2 | `anomalies` | 343 | 185 | 173 | +6.9% | **+13.0%** |
| 2 | `worst_prefixes` | 457 | 225 | 207 | +8.7% | +8.2% |
| 3 | `anomalies` | 338 | 172 | 171 | +0.6% | +4.7% |
| 3 | `worst_prefixes` | 471 | 206 | 202 | +2.0% | +0.5% |
| 4 | `anomalies` | 339 | 175 | 175 | 0.0% | +1.2% |
| 4 | `worst_prefixes` | 493 | 233 | 216 | +7.9% | +0.5% |

The last move was over after 63 to 94 s. Not all of the change is the placer's: the search too is now bound by the rule that a
final doesn't read its own site. Seed 2 is marginal, and gave +6.9% and +10.4% in two runs just before the weights changed.

Four seeds flatter it. By arithmetic on the paths alone, over 20 maps and three queries:

| The search may | Placements over 10% above it | Worst | Mean |
| --- | --- | --- | --- |
| Use any site | **8 of 60** | +19% | +4.6% |
| Keep a region's stage in its region, as the placer does | 0 of 60 | +9.2% | +1.2% |

| Tried | Over 10% of the free search | |
| --- | --- | --- |
| Weights 0.57, 0.29, 0.14, as first released | 10 | |
| Weights 0.8, 0.17, 0.03 | 7 or 8 | Chosen. A lost twin costs up to 5 ms more on average. |
| Judging a global stage's sites as if the regions would follow it | 10, and 7 with the new weights | We had guessed that the stages held each other in a poor place. They didn't. |
| The new weights, and regions' stages free to leave | 5, all `worst_prefixes` | With empty windows that is free. At Lanternet's load it would put each such region's whole input on an ocean link. |

## Under a history of faults

One node at each of 20 sites is up for 30 to 150 s and down for 20 to 60 s, for ten minutes. Of 10,620 console-windows:

| Seed | Fixed: over 500 ms | Fixed: over 2 s | Placer: over 500 ms | Placer: over 2 s |
| --- | --- | --- | --- | --- |
| 1 | 390 | 348 | 42 | 36 |
| 2 | 1,140 | 1,077 | 0 | 0 |
| 3 | 0 | 0 | 0 | 0 |

That was the first release. With today's placement, which differs, seed 1 has 48 windows over 500 ms when fixed and 12 with the
placer, seed 2 has 12 and 1, and seed 3 has 12 and 0. On real processes, with two machines that are twice down together, 28% of 85 windows missed
the deadline under a fixed placement, by up to 12 s. With the placer none did, and the worst took 145 ms.

A fixed placement fails whenever both twins sit on flaky nodes and are down together. In the table's seed 3 the placer only
shortened the p99, from 276 to 211 ms.

One repair was dangerous. With both twins dead, a new replica served at once and the old ones left the catalog, which makes
them delete their snapshots when they return. For a stage with unbounded history, those may be the only state there is.
Such twins now stay until a new replica has caught up. This was found by reading, and `PlacerTest` covers it.

## Noise, and lasting change

A link counts at its least delay over two buckets of at least 20 s and three measurements each, since queues and pauses
only ever add. A gain must then last 20 s, and a replica that has moved for a gain rests for five minutes.

The noise trial gives every path 30 ms of jitter and 1% loss for 30 minutes, and every 10 s adds 60 ms to one site's.
The first version wrote 4 catalog versions in that time. It took each report of a link for a new measurement, though a node
measures a link only every several seconds, so the likely cause was one unlucky finding filling a bucket. With each
measurement counted once, there were none (one seed).

That first run proved less than it seemed to. The lab's real processes made no move after a site got 120 ms slower,
and the cause was that the overlay reported each link's least round trip *ever*. The placer's own tests have a model in the
overlay's place, and so had passed. With the recent round trip, and the paths of a global replica's site 60 ms longer:

| Seed | `worst_prefixes` p99 before | Just after | In the end | Last move |
| --- | --- | --- | --- | --- |
| 1 | 250 ms | 292 | 274 | after 184 s |
| 2 | 220 | 289 | 227 | 113 s |
| 3 | 211 | 315 | 277 | 183 s |

The site's own rows still have to cross its slow paths, so the delay can't always return.

One seed was too little evidence, too. Run again under a new placement, the same trial moved a replica for a gain of 8 ms. A
link's least delay is kept for up to 40 s, so a lucky sample outlasts the 20 s that a gain had to.

| Rule | Versions in 30 noisy minutes, by seed |
| --- | --- |
| 6 ms for 20 s | 2 |
| Smaller gains must last longer, up to 83 s | 0, 3 |
| Also five times the mean step between a link's measurements | 0, 0, 0 |

That step is 0.2 ms on the steady network and 8 ms on the noisy one, where a gain must therefore be about 40 ms.

## Whose fault is a lag?

A replica that lags beside its twin points to its machine, since both read the same input. Final replicas don't: one may have a single sender. So a limping
producer made a suspect of the final that it starved, and in a cluster of under 20 nodes two suspects keep the placer from acting at all. A final replica now
counts as lagging only if, for every input, some replica that it may read is two windows ahead of it. A producer that is on time but has a slow uplink still
gets its final blamed, if both are in one region.

Over a cable with little to spare, a catch-up gains a window in five seconds and takes minutes. The placer took such a node for limping, and its cure
put a second catch-up on the same cable. So a lag is excused while it has shrunk by three windows in 30 s, or if the replica has under 150 ms of work and
reads another region. The price is that such a replica stays on a machine whose own uplink is the trouble. A move for a gain or a split used to be
given up after five minutes, and now lasts as long as a joiner gains. When a node returns during its repair, the one of the two that is further on stays.
These rules have been tested only against `LagTest`'s model and the simulator.

## Dead, or cut off?

Silence at the placer says nothing about which. So the nodes of a site watch each other, in groups of at most eight, and one
reports for the group. A node that its neighbours miss for 4 s is dead. A silent site is treated as dead only if the rest of
its region answers and no other site is silent. Otherwise its replicas stay: they still serve their own side, and no new
replica could get that site's frames anyway.

The groups also bound the traffic. With a model of the data path, the median node receives 33 bytes of control messages a
second at 100 nodes and at 1,000. The placer gets 6 kB/s at 100 nodes and 3 queries, and 132 kB/s at 1,000 and 50. There, a
dead replica was replaced 9.1 s after the kill, 2 s of which were the model's catch-up. The placer's memory does grow with
the cluster: it holds a report for each node and a figure for each link.

Reports that come every few seconds are too old for two questions. `ok-to-stop` would approve the next restart while the
last node was still down, so it polled afresh from the start. `why-stale` didn't, and on real processes it called a query
live 3.5 s after its consoles had turned stale. Now it polls too.
