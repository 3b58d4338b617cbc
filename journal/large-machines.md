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

`LargeNodesTest` splits stages on this map into 24 regional slices. With the recorded loads and guessed weights, it too put one of Europe's on São Paulo and Singapore. Its three figures are for the recorded loads, for nodes 30 to 50% busy, and for 40 to 70%:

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

The patch was not applied at first, for two reasons. It puts three quarters of the regional replicas in Amsterdam and New York, whose nodes were the busiest already, and the placer doesn't weigh a node's traffic.
And `split.yaml`, on three cores of a busy machine, had a p99 of 944 and 971 ms with it, and 446 in one run without. The medians were 214, 179 and 188, and every answer was right. One run's worst window came during the splits. Two later runs with it, on six cores of their own, had 143 and 202, so it was the machine.

## One heavy window, step by step

`benchmarks/window-trace` ran the four sites on six cores, with 500,000 rows a second, cables of 40 Mbit/s and the thresholds scaled down. The median heavy window took 665 ms, of which about 490 were on the network and 120 in stages. We had expected the stages to matter most.

| Cause | Change |
| --- | --- |
| A consumer takes half of a large frame from each twin, so it waited for the twin abroad, whose input had to cross an ocean first. | Both twins stay at a region's only site if that has shards, the query has no history and no final stage reads them. Without the site they have no input anyway. |
| Bulk waited up to 200 ms for small frames, which it would have delayed by 20. | No head start for bursts of 256 KiB or more |
| A member sent whole frames to a mate that made the same ones. | From 64 KiB on it sends only the digest, and the placer prefers those members. |
| Slices were scattered, and split in twos at full load. | The patch above, and one early split into a slice for every two cores |

Together they gave 543 ms. They were not timed one by one. Each begins at a size, or a number of cores, that Lanternet's own job on small nodes doesn't reach. This model used 2.85 and later 2.54 cores with them, and 2.23 without; the real machines used 23 to 24 where they had used 24 to 26.

## The second question

On one machine, at a sixteenth of the load, the changes below cut a heavy window's time on the network from about 490 to 270 ms. Do they bring the same twelve machines to 99% through the same faults, and if not, where is the time at full size?
And where did the requests wait whose rows were late past the ceiling?

One machine can say neither. Its twelve nodes take turns at six cores just when a window ends, its frames are a tenth of the size, and its probes have no network. So we repeat both runs on the same sixteen machines, with a stamp on every step of a window and on every request of a late batch.

| Million rows/s, no fault | Cores | Mbit/s between regions | `anomalies`, p99 | The slowest query's |
| --- | --- | --- | --- | --- |
| 6.1 | 19.7 | 264 | 1,757 | 2,353 |
| 7.9 | 23.7 | 300 | 1,827 | 2,189 |
| 10.3 | 28.1 | 352 | 1,576 | 1,972 |
| 13.4 | 31.3 | 430 | 1,441 | 2,269 |
| 17.4, of which 15.7 were saved | 32.3 | 214 | 23,951 | 33,983 |

So it keeps up to 13.4 million, where it did to 10.3. But the lowest step was worse than before: its worst window was sealed after 1.1 s, and its site stage took 0.9 s.

### The late rows

They came again at 17.4 million, 258 times. From the second in which they began, New York's load machine had 5,000 to 10,000 TCP timeouts a second, where it had had under five. Its tunnel then took nearly a whole core. The two nodes that we looked at were over half idle, and no listen queue overflowed.
The logs name 41 of those probes whose batch was offered on time. For 40, a batch of the window first reached any node after the site had given up on it, which was 1.2 to 6 s after the window's end. The other reached one node 33 ms before another logged its decision.

So these batches were lost on the probes' own path, and their receipts said that they were late. The lab made it worse: a process could not have more than 20,000 open files there, and many requests waited seconds for a connection. The run with faults had seven such rows too, each in a burst of timeouts.

## The third question

That brought `anomalies` to 99.3% and the heavy queries to 98.5%. The trace blames the site stage's one encoding thread, and bursts that stay spread for ten seconds after a stall. With both mended, is the target met?
Neither shows at the size that one machine can run. We repeat the run with faults twice, with the same seed and with a new one, and report both.

**No: both runs were worse.** In each run 200 answers equalled DuckDB's, and no window or exported batch was missing. All three had the time stamps built in.

| On time | `anomalies` | The ten heavy queries | The other 39 |
| --- | --- | --- | --- |
| Before these two changes | 99.3% | 98.3 to 98.7% | 100% |
| With them, the same seed | 1.2% | 0% | 1 to 5% |
| With them, a new seed | 86.9% | 82.5% | 86 to 96% |

- **In the first,** the host withheld about 45% of the CPU of Singapore's load machine, from the start of the warm-up. It had 1,000 to 3,000 TCP timeouts in most seconds, and its site sealed up to 25 s late. There were 327 cases of late rows.
- **In the second,** New York's load machine stalled at 102 s and Singapore's at 138 s, each with a third of its CPU withheld. Their sites sealed 3.2 and 4.7 s late, and there were 11 cases of late rows. Three heavy windows were late beside the power loss, which alone misses 99%.

The changes did shorten the usual window. These are medians from 40 to 125 s, at the slowest console site, in the first and last rows' runs:

| ms | Seal | Read, scan and merge | Sort and encode | Region stage | Its frames, beyond the distance | Global stage | Distance | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 591 | 233 | 142 | 75 | 139 | 28 | 192 | 1,535 |
| Ranges encoded at once; a former spread tried again | 592 | 212 | 95 | 62 | 18 | 33 | 198 | 1,324 |

**One fault was ours.** Singapore's stall of 4 s made 20 s of late windows. Its bursts had shrunk to 116 KB when the link seemed to narrow, so they got no second try, and the rate grew from there by a quarter a second.
A link now counts as wide for 10 s. In `FrameStreamsTest`, the worst frame from the third on took 9,058 ms, and then 648, since the backlog's own queue spread the next bursts. A wide burst that halves now keeps its rate, which made it under 200. Neither has run on real processes.

## What remains

- While a node is down, most windows close after 1.1 s, and the heavy path needs 0.73 s more. Any stall of 170 ms is then a late window.
- The site stage is the largest part. Its shares are merged and sorted on one thread. Dividing those by key range might save 100 ms more.
- The first window after the power loss waited 800 ms for the dead twin's half of a frame. We have not traced why.
