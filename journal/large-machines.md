# Twelve large machines

## The question

Does a cluster of a few large machines hold its share of the target, 8 million rows a second with 50 queries on 96 cores, with 99% of windows on time through a power loss and an ocean cut? Where is its ceiling, and what sets it?

One machine of 32 cores can't say. The nodes alone need three times its cores, and the load 32 more. Nor can it lose unsynced writes under one node while the others go on. Every earlier run on [separate machines](scale.md) had one core a node.

## The smallest cluster that answers it

Four sites of one trio, in four regions, so that a cut between two leaves two ways round. Each region has one more machine for its probes and consoles. `scenarios/large-machines.yaml` has the load and the faults' times.
`large-machines-ceiling.yaml` raises the load in a second run, so that a collapse can't spoil the first one's check.

The sites are less skewed than the target's: the busiest has 31% of the probes, where that skew would give it 39%. At the last step its one load machine already needs seven threads.

## Rehearsal

At 1% of the load, in 16 network namespaces of one machine, with a kill for the power loss and no delay between regions: every window was on time, the worst took 0.7 s, and 200 answers equalled DuckDB's.
The busiest log took at most 13 bytes a row, which comes to 5 GB at full size.

## The answer: not yet

One run of each scenario at 3ee7d8b1, with packets of 1,500 bytes and round trips of 80 to 300 ms. The machines' tunnels took up to 0.7 of a core on each node, and one host withheld 38% of its CPU for some seconds.

**The target is missed.** 200 answers equalled DuckDB's, and no window or exported batch was missing. But `anomalies` was 94.6% on time, and the ten heaviest queries 76%. The other 39 met the 99%.

| At 7.9 million rows/s | Cores | Mbit/s between regions | `anomalies`: on time, p99 in ms | The slowest query's p99 |
| --- | --- | --- | --- | --- |
| The 24 s after the last step, amid splits | 26.4 | 502 | 75%, 4,199 | 4,931 |
| A power loss and its restart | 25.1 | 486 | 95%, 2,449 | 2,449 |
| An ocean cut | 23.5 | 468 | 100%, 1,415 | 2,012 |

| The ramp, million rows/s | Saved | Cores | `anomalies`, p99 | The slowest query's |
| --- | --- | --- | --- | --- |
| 6.1 | All | 18.9 | 1,182 | 1,812 |
| 7.9 | All | 24.8 | 1,651 | 2,715 |
| 10.3 | All | 29.6 | 1,570 | 2,545 |
| 13.4 | All | 41.6 | 6,023 | 9,951 |
| 17.4 | 15.6 | 42.6 | 29,695 | 60,191 |
| 22.6 | 18.5 | 54.6 | 58,239 | 64,895 |

So all 50 queries are on time at 6.1 million, and the cluster keeps up to 10.3. It fell behind with half of its cores idle. Some of Europe's heavy slices had both replicas on other continents, which is our first suspect.

From 13 million on, the checker found 347 cases of late rows at probes that kept sending. The busiest load machine's tunnel was then near a full core, so their own path may have held them up. Nobody has shown that.
We ended the ramp before it had drained, so its missing windows, receipts and exports say nothing. The nodes' exits with status 143, in both reports, are our own stop.

## Why the heavy queries were late

Placement was a real fault, but the smaller part of the miss. The ten heavy queries share one job. Here they are beside `region_health`, which is light:

| Seconds | What happened | Their median, ms | `region_health`'s | Late | Share of all their late windows |
| --- | --- | --- | --- | --- | --- |
| 0 to 40 | The lower steps | 1,193 | 835 | 0% | 0% |
| 40 to 56 | Full load. A host withheld a third of ams-1's CPU, from 39 to 59 s. | 2,226 | 1,103 | 68% | 28% |
| 56 to 70 | Eight of their slices were split | 2,088 | 909 | 69% | 25% |
| 70 to 100 | nyc-1 was down | 2,034 | 1,357 | 58% | 44% |
| 100 to 160 | The slices were still scattered, and the ocean was cut for 20 s | 1,617 | 878 | 2% | 3% |

- **They have little slack.** Most windows wait out the grace of a silent probe, and close after about 570 ms. The heavy job takes 740 ms more than a light query. Its regional and global stages explain up to 240 by their CPU time. The records don't divide the rest among site stages, transfers and queues.
- **A lost node takes that slack.** While nyc-1 was down, a silent probe also got its failover time. So 21 of those 30 windows closed after about 1,060 ms. No placement changes that.
- **Scattering didn't begin the lateness.** The first of their slices with both replicas abroad came at second 56, and a repair made another at 75. More had the second twin on a far continent.

The withheld CPU is no full excuse: in the ramp, 11% of their windows from 20 to 40 s were late too. And where a region has one site, one twin must be abroad, so every site frame crosses an ocean under any placement.

### The placer took every node for one core

It added a slice's share of one core to a load that is a share of eight. It charged 100 ms for a second slice on a node, and refused a third. And a node over 65% busy had no room, though nearly three cores were idle. Together these outweighed the 120 ms for leaving the region.

`LargeNodesTest`, in [the patch](../experiments/unfinished/regional-placement.patch), splits stages on this map into 24 regional slices. With the recorded loads and guessed weights, it too put one of Europe's on São Paulo and Singapore. Its three figures are for the recorded loads, for nodes 30 to 50% busy, and for 40 to 70%:

| Rule | Slices with no replica at home | The heavy query's network delay, ms |
| --- | --- | --- |
| As in the run | 1, 2, 12 | 248, 248, 248 |
| Only: work is divided by the node's cores | 1, 0, 6 | 248, 248, 284 |
| Only: a slice for every two cores, at no penalty | 1, 3, 12 | 248, 245, 248 |
| Only: a split may use a node with an idle core | 3, 2, 1 | 264, 248, 248 |
| The first two | 0, 0, 6 | 171, 171, 238 |
| All three | 0, 0, 0 | 171, 171, 171 |

With all three, each slice is at home and at the nearest other site. A state that is large or unmeasured still counts in full, since more cores give it no more heap. For a node with one core to itself, as with 180 on one machine, the formulas come to what they were.

**The patch alone probably won't meet the target.** Taking its 77 ms off every recorded window would put 82% on time, in place of 75%. From second 70 on, 150 ms would give 94% and 300 ms 99.6%. The next step is to time one heavy window through its stages.

The patch is not applied, for two reasons. It puts three quarters of the regional replicas in Amsterdam and New York, whose nodes were the busiest already, and the placer doesn't weigh a node's traffic.
And `split.yaml`, on three cores of a busy machine, had a p99 of 944 and 971 ms with it, and 446 in one run without. The medians were 214, 179 and 188, and every answer was right. One run's worst window came during the splits. We don't know whether the difference is noise.
