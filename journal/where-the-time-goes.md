# Where the time goes

390 one-core machines held 9.5 million rows a second in [the first run](#the-first-table). [After the big changes](#after-the-big-changes) they keep up with 19.8 million, but a busy console site makes 4 to 6% of the windows late. [Four longer runs](#four-runs-at-the-peak) at that load did no better: any trio with two slow machines makes every window late.
[The later runs at full size](at-full-size.md) have the newest table.

## The question

On 390 one-core machines with 50 queries and 5 million prefixes, where does a window's time go, how far is that from the hardware's limit, and what saturates first on the way to 20 million rows a second?
One machine can't say: the nodes need 50 cores and the load 30 more, all in the same tenth of each second. The earlier runs of this size had no stamps.

## The run

`scenarios/half-and-beyond.yaml` at a8312d63, once, with the stamps of [window-trace](../benchmarks/window-trace/README.md), whose README says how each figure is counted.
It has 390 nodes at 120 sites, 19,200 probes that come and go, and 2,400 consoles. Another 68 machines with two cores played those. Packets had 1,500 bytes, and [five regions](../benchmarks/window-trace/round-trips.txt) were 80 to 300 ms apart, there and back.

**That is 390 machines, and not the target's 1,000.** The target asks the same load of 390, and those are the harder case. A run of 1,000 costs over twice as much, and would have left nothing for a second one after the changes.

The machines were virtual. Their processors took from 0.6 to 1.6 times the median's time for a fixed loop. Their packets pass a tunnel on the same core, which is nearly all of "other programs" below.
Clocks agreed within 4 ms for nine in ten at the start, and had drifted by -17 to 31 ms at the end. So a single hop can be off by 20 ms.

| Seconds | Million rows/s | What went on | `anomalies`: on time | p50, ms | p99 | Slowest query's p99 | Receipts: p50 | p99 | Cores | Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 30 | 2.8 | The first splits | 100% | 687 | 864 | **7,763** | 39 | 121 | 35 | 161 |
| 60 to 90 | 6.3 | | 100% | 748 | 1,108 | 1,848 | 43 | 144 | 49 | 265 |
| 90 to 130 | 9.5 | More splits | 100% | 776 | 1,597 | **6,323** | 49 | 161 | 60 | 366 |
| 130 to 160 | 9.5 | No fault | 100% | 734 | 1,014 | 1,350 | 48 | 156 | 57 | 393 |
| 160 to 195 | 9.5 | Europe cut from North America for 20 s | 100% | 740 | 1,758 | 1,758 | 47 | 153 | 55 | 402 |
| 200 to 235 | 9.5 | A node of the busiest site without power for 20 s | 100% | 700 | 1,033 | 1,136 | 47 | 163 | 51 | 340 |
| 240 to 280 | 9.5 | A region replica's node paused for 30 s | 100% | 718 | 1,126 | 1,423 | 47 | 153 | 52 | 339 |
| 280 to 315 | 11.9 | | **87%** | 832 | 2,765 | 3,023 | 48 | 208 | 61 | 386 |
| 315 to 350 | 14.9 | | **14%** | 2,989 | 4,431 | **79,807** | 55 | 741 | 79 | 522 |
| 350 to 385 | 19.8, of which 19.7 were saved | | **0%** | 12,607 | 21,551 | **91,007** | 67 | 1,262 | 96 | 364 |

**So it holds 9.5 million rows a second through the faults, and breaks at 12.** The lab lagged by at most 266 ms, but for 422 ms on one machine at 14.9 million. The detours were not capped, and nor was the paused node's return.

200 answers from inside the cut and the power loss equalled DuckDB's, and 422,367 exported batches were right. `lab check` fails the run:

- The by-prefix job never came back. 115,640 windows that consoles were due had not come 40 s after the input's end.
- Six load machines were still waiting for exports from Amsterdam and London when we stopped the nodes, 75 s after it. Those exports are unchecked.
- At 19.8 million, one probe that had come back from a silence was late in three more windows, while it sent its backlog. Its receipts said so.

## The first table

At 9.5 million rows a second, from 130 to 160 s. Times are ms after the window's end.

| | `anomalies` | `q1`, the heaviest job's |
| --- | --- | --- |
| The median window, at its slowest console | **835** | **1,036** |
| The worst window | 1,090 | 1,616 |
| The hardware's limit: 150 of distance, 5 for the busiest trio's last batches, and 0.7 for a sync | **156** | **156** |
| The limit in the 21 of 30 windows that wait out a silent probe: 500 of `grace`, and the distance | 650 | 650 |

That is 5.4 and 6.6 times the hardware's limit, and 1.3 and 1.6 times what the promise to probes allows. A batch's receipt took 48 ms, and the slowest 1% over 156. Its limit is two syncs and a round trip inside the site, about 4 ms.

`anomalies`:

| Phase | Machines | Half | 90% | Last | Computing | Sending | Disk | Withheld | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Last batch in | 390 | 36 | 64 | 182 | other programs 14%, loop 11% | 13% | 3% | 8% | probes 49% | more work 57%, waiting for probes 27%, slower machine 17% |
| Seal | 390 | 49 | 94 | 551 | loop 17%, other programs 12% | 13% | 14% | 10% | mates 31% | fault: a silent probe 67%, waiting for others 27% |
| Site stage | 263 | 79 | 175 | 662 | queries 53%, loop 14%, other programs 10% | 11% | 1% | 9% |  | waiting for others 73%, more work 27% |
| Network to region | 22 | 240 | 584 | 599 | queries 19%, loop 11%, other programs 9% | 10% | 1% | 9% | slower senders 34%, pacing and queues 4% | waiting for others 90%, more work 10% |
| Region stage | 22 | 300 | 623 | 654 | queries 65%, loop 8%, other programs 7%, JVM 3% | 6% | 1% | 7% |  | waiting for others 87%, more work 13% |
| Network to final | 19 | 722 | 770 | 776 | loop 9%, other programs 9% | 9% | 2% | 7% | slower senders 43%, distance 18% | more work 47%, waiting for distance 27%, slower machine 17% |
| Final stage | 19 | 726 | 776 | 794 | loop 22%, queries 16%, other programs 13% | 22% | 1% | 14% | other input 9% | waiting for others 97% |
| Network to console nodes | 66 | 718 | 772 | 816 | loop 16%, other programs 11% | 16% | 2% | 8% | slower senders 34%, pacing and queues 9% | waiting for others 67%, more work 30% |
| Written to consoles | 66 | 724 | 780 | 826 | other programs 25%, loop 23% | 39% | 1% | 9% |  | waiting for others 100% |
| At consoles | 2,400 | 738 | 789 | 835 |  |  |  |  |  |  |

`q1`, from its site stage on:

| Phase | Machines | Half | 90% | Last | Computing | Sending | Disk | Withheld | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Site stage | 262 | 103 | 214 | 797 | queries 56%, loop 12%, other programs 9% | 10% | 1% | 8% |  | waiting for others 57%, more work 40% |
| Network to region | 46 | 266 | 610 | 630 | queries 14%, loop 9%, other programs 7% | 7% | 1% | 6% | slower senders 49%, pacing and queues 5% | waiting for others 87% |
| Region stage | 46 | 364 | 680 | 753 | queries 70%, loop 6%, other programs 6%, JVM 4% | 5% | 1% | 5% | other input 4% | waiting for others 70%, more work 23% |
| Network to global | 11 | 808 | 894 | 902 | loop 10%, queries 10%, other programs 9% | 9% | 1% | 7% | slower senders 33%, distance 13%, pacing and queues 7% | waiting for others 37%, waiting for pacing and queues 27%, waiting for distance 20%, more work 13% |
| Global stage | 11 | 858 | 938 | 961 | queries 72%, loop 7%, other programs 7% | 5% | 1% | 7% |  | waiting for others 83%, more work 10% |
| Network to final | 19 | 959 | 1,020 | 1,030 | loop 9%, other programs 9%, queries 6% | 8% | 2% | 7% | distance 36%, slower senders 19%, pacing and queues 3% | more work 67%, waiting for others 13%, waiting for distance 13% |
| Final stage | 19 | 962 | 1,025 | 1,036 | queries 32%, loop 24%, other programs 10%, JVM 4% | 13% | 1% | 13% |  | waiting for others 87%, more work 13% |
| Network to console nodes | 60 | 960 | 1,012 | 1,050 | loop 13%, other programs 10%, queries 10% | 12% | 3% | 8% | slower senders 33%, pacing and queues 9% | waiting for others 73%, more work 13%, slower machine 13% |
| Written to consoles | 60 | 961 | 1,014 | 1,050 | loop 40%, other programs 15%, queries 10%, JVM 4% | 15% | 6% | 9% |  | waiting for others 100% |
| At consoles | 98 | 962 | 1,020 | 1,036 |  |  |  |  |  |  |

| What the slowest console waited for, mean ms | `anomalies` | `q1` | `anomalies` at 14.9 million |
| --- | --- | --- | --- |
| The last batch | 74 | 76 | 1,055 |
| A silent probe | 338 | 336 | 0 |
| Any other seal | 19 | 13 | 603 |
| Site stage | 62 | 98 | 1,128 |
| Region stage | 88 | 138 | 56 |
| Global and final stages | 2 | 88 | 18 |
| Distance | 137 | 217 | 61 |
| Frames, beyond the distance | 50 | 85 | 157 |
| Writing to consoles | 36 | 4 | 35 |

## What it says

**It is the tail.** Nine in ten site stages of `anomalies` are done after 175 ms, and the last after 662. From then on every machine waits for one trio, which waits for one probe. No faster engine changes that part.
Work that is done during that wait can hide the 150 to 320 ms of stages behind it.

**What saturates first is a console site with one trio.** At 14.9 million, Chicago's three nodes were full while the median machine was 39% busy, and the slowest windows all began there.

| % of a core | Queries | Loop | JVM | Disk | Kernel's network | Tunnel and other programs | Withheld | In all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All nodes, at 9.5 million | 7 | 6 | 1 | 1 | 6 | 7 | 6 | 33 |
| The five largest sites with no consoles, at 14.9 | 12 | 8 | 1 | 2 | 8 | 8 | 7 | 46 |
| The five console sites with one trio, at 14.9 | 16 | 17 | 2 | 3 | 15 | 14 | 13 | 80 |
| The same, as the first probes joined | 1 | 8 | 6 | 1 | 8 | 7 | 4 | 35 |
| Amsterdam, at 19.8 | 25 | 18 | 5 | 3 | 14 | 13 | 18 | 96 |

We had expected the site stages. They are a fifth of those nodes' time, and packets are half, if the withheld time is counted with them: it rises with the traffic. On these machines a packet costs more than the rows in it.
Consoles and their results took 18 points of a core before any load, against a node with none. The placer also put final replicas on those full nodes, and at 19.8 million it began regional feeds there.

**The heavy job was late for three more reasons.**

- Its global slices ran in Asia, so the way from Europe to São Paulo took 230 ms, and from São Paulo back to it 300. Once most had moved to North America, the mean distance fell from 217 ms to 133.
- Twice, a new slice's frames crossed an empty ocean at a sixth of their rate, for ten seconds. [See below](#a-slow-start-within-a-burst).
- At 14.9 million, new slices asked for old windows. Site stages computed those at a low priority on nodes that were full, and never caught up.

The region stage of `anomalies` also waited up to 1.4 s in a few windows. Some followed a burst of routing changes or the cut, so we take it to be the frames of those changes, but did not trace that.

## A slow start within a burst

After a split, Europe's frames of 1.1 MB reached Asia up to 6 s late. One twin sent its half at 170 kB/s, and a quarter faster with each second.
That is the rule for a link that is known to be full. But a node also takes a link for full for a minute if any neighbour says so, and among 84 busy machines one will have mistaken a stall for a queue. We did not record which node said it.
`FrameStreamsTest` has the same curve after one bad second at another node.

A burst that is spread over 780 ms lasts several round trips, so it can learn from itself. Bytes that arrive with no queue now raise its limit. And if the spread was only hearsay, each wide burst that meets no queue cuts it to a quarter.

| A new sender's worst frame of 570 kB, and another flow's, ms | Before | With the slow start alone | With both |
| --- | --- | --- | --- |
| 400 Mbit/s | 5,791, and quick from the 12th frame | 1,336, and from the 10th | 1,336, and from the 3rd |
| 20 Mbit/s | 5,792 and 1,123 | | 1,364 and 465 |
| 12 Mbit/s | 5,793 and 1,269 | | 1,874 and 750 |
| 6 Mbit/s, which is too little | 6,757 and 1,542 | | 4,506 and 1,533 |

Small frames were no later, but at 9 Mbit/s, where their worst rose from 124 to 143 ms.

That first version overshot on a link that stays full and has a short queue: `NarrowConsoleLinkTest` was offered 2.59 Mbit/s, where it allows 2.5. So a node whose own packets were dropped in the last 10 s gets no slow start.
The table is from before that rule. Its rows for 400 and 12 Mbit/s are tests, and still pass.

## Fewer statuses

Each of a console node's 400 streams got a status at every tick of 250 ms, and each is a packet and its acknowledgement. Every second tick is enough for a node that stands still for half a second, which is what [the ticks were for](bugs/known-k9-status-gaps.md).
That makes about three writes a second in place of four. Two would need gaps of 750 ms, and we kept the margin.

## The lab's own limit

A rehearsal on 63 nodes collapsed at 0.6 million rows a second, and it was the lab. A one-core machine played 550 probes, whose batches all leave in the same millisecond. It went from 40% busy to full within seconds, and fell 44 s behind.
We take the cause to be heads-ups and hedges: once its own burst takes 100 ms, each probe sends three requests for one. With 200 probes a core it kept up, at twice the rows for each. The first compiler alone was steadier than both, so the large runs use that.

## The second question

With one scan for all jobs, smaller frames, work before the seal, a declared peak and the two changes above, do the same 390 machines hold 20 million rows a second, also through a cut and a power loss?
A rehearsal on 66 nodes, with the same load for each, held: the slowest query's p99 was 917 ms, and the busiest machine was 52% busy. But it had a quarter of the slices for each trio to feed, and no faults.
So the scenario now declares its peak, and stays at 20 million for 105 s, where the first run stayed for 35.

## After the big changes

The same scenario and size at 89223b6a, once. **It keeps up with 19.8 million rows a second, where it broke at 12. But it misses the target:** over the whole run `anomalies` was 96.2% on time and the heaviest queries 94.2%, where 99.9% is asked.
All changes were measured together, and on other machines than the first run's, so this gives no change its own gain.

The first try gave no window. London's second node stood still for seconds again and again, its new trio never sealed, and the load had begun. We stopped it, swapped out 19 nodes' machines and 5 load machines that were slow or often withheld, and began again.
So these machines were chosen, and the first run's were not. Their fixed loop still took from 0.6 to 1.9 times the median's time. Clocks drifted by -47 to 15 ms. The lab lagged by at most 385 ms.

| Seconds | Million rows/s | What went on | `anomalies`: on time | p50, ms | p99 | Slowest query's p99 | Receipts: p50 | p99 | Cores | Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 30 | 2.8 | | 100% | 701 | 1,635 | **2,279** | 50 | 191 | 46 | 197 |
| 90 to 128 | 9.5 | | 100% | 670 | 1,568 | 1,733 | 56 | 185 | 52 | 245 |
| 128 to 158 | 9.5 | No fault, but a trio of New York filled | **90%** | 708 | 3,827 | **5,239** | 56 | 381 | 55 | 324 |
| 158 to 193 | 9.5 | The ocean cut | 100% | 658 | 1,558 | 1,558 | 55 | 165 | 52 | 330 |
| 197 to 232 | 9.5 | The power loss | 100% | 669 | 1,104 | 1,457 | 57 | 199 | 50 | 263 |
| 237 to 277 | 9.5 | A pause of 30 s, of a node that began with a region replica | 100% | 639 | 773 | 1,094 | 56 | 169 | 51 | 300 |
| 280 to 315 | 11.9 | | 100% | 622 | 769 | 957 | 57 | 160 | 52 | 319 |
| 315 to 350 | 14.9 | | 100% | 628 | 846 | 1,157 | 59 | 175 | 57 | 330 |
| 350 to 387 | 19.8 | No fault | 100% | 678 | 913 | 1,312 | 65 | 207 | 70 | 411 |
| 387 to 422 | 19.8 | The ocean cut, until 412 s. That trio filled at 418. | **91%** | 711 | 3,283 | **4,311** | 66 | 239 | 70 | 482 |
| 422 to 455 | 19.8 | The power loss, in Amsterdam. Frankfurt filled too. | **63%** | 1,458 | 3,771 | **4,823** | 68 | 623 | 76 | 537 |

No window was missing or repeated, all consoles agreed, and 456,423 exported batches were right. 100 answers equalled DuckDB's: all 50 queries in one window of the cut and one of the power loss, at 19.8 million. `lab check` fails the run only for its late windows.
No stage was split. The largest node had 1.6 GiB, where it had 3.3. The declared slices cost 12 more cores at the lowest step. Receipts are 8 ms slower at 9.5 million, and we don't know why.

### The second table

At 19.8 million rows a second, from 350 to 387 s.

| | `anomalies` | `q1` |
| --- | --- | --- |
| The median window, at its slowest console | **775** | **973** |
| The worst window | 990 | 1,343 |
| The hardware's limit: 150 of distance, 10 for the last batches, and 0.8 for a sync | **161** | **161** |
| The limit in the 27 of 37 windows that wait out a silent probe | 650 | 650 |
| The median window at 9.5 million, and in the first run | 783 and 835 | 882 and 1,036 |

That is 4.8 and 6.0 times the hardware's limit, and 1.2 and 1.5 times what the promise to probes allows. A receipt took 65 ms, and the slowest 1% over 207.

`anomalies`:

| Phase | Machines | Half | 90% | Last | Computing | Sending | Disk | Withheld | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Last batch in | 390 | 49 | 92 | 334 | other programs 14%, loop 11%, queries 3% | 13% | 2% | 9% | probes 46% | more work 51%, slower machine 24%, waiting for probes 24% |
| Seal | 390 | 68 | 139 | 554 | loop 18%, queries 14%, other programs 12% | 13% | 10% | 10% | mates 19% | fault: a silent probe 65%, waiting for others 27% |
| Site stage | 259 | 104 | 219 | 674 | queries 43%, loop 16%, other programs 12%, JVM 3% | 14% | 1% | 11% |  | waiting for others 54%, more work 43% |
| Network to region | 82 | 281 | 556 | 575 | queries 11%, loop 11%, other programs 10% | 10% | 1% | 9% | slower senders 42%, pacing and queues 3% | waiting for others 70%, more work 16% |
| Region stage | 82 | 324 | 559 | 664 | queries 53%, loop 10%, other programs 10% | 9% | 2% | 10% | other input 3% | waiting for others 68%, more work 30% |
| Network to final | 19 | 645 | 717 | 725 | loop 12%, other programs 12% | 11% | 3% | 10% | slower senders 28%, distance 18% | waiting for distance 62%, more work 30% |
| Final stage | 19 | 645 | 723 | 726 | loop 23%, other programs 18%, queries 15% | 18% | 3% | 15% | other input 6% | waiting for others 86%, more work 14% |
| Network to console nodes | 65 | 644 | 713 | 751 | loop 13%, other programs 12%, queries 3% | 12% | 2% | 8% | slower senders 37%, pacing and queues 12% | waiting for others 62%, more work 19%, slower machine 16% |
| Written to consoles | 65 | 653 | 718 | 773 | other programs 26%, loop 18% | 40% | 1% | 12% |  | waiting for others 100% |
| At consoles | 2,400 | 668 | 732 | 775 |  |  |  |  |  |  |

`q1`, from its site stage on:

| Phase | Machines | Half | 90% | Last | Computing | Sending | Disk | Withheld | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Site stage | 261 | 125 | 246 | 738 | queries 43%, loop 16%, other programs 12% | 13% | 1% | 11% |  | more work 51%, waiting for others 43% |
| Network to region | 82 | 345 | 566 | 584 | queries 16%, loop 10%, other programs 9% | 10% | 1% | 9% | slower senders 38%, pacing and queues 4% | waiting for others 76%, waiting for pacing and queues 11% |
| Region stage | 82 | 396 | 572 | 763 | queries 61%, loop 9%, other programs 8% | 8% | 1% | 9% |  | waiting for others 43%, more work 41%, slower machine 16% |
| Network to global | 17 | 712 | 843 | 854 | queries 15%, other programs 13%, loop 12% | 12% | 2% | 12% | slower senders 17%, distance 10%, pacing and queues 6% | waiting for others 41%, waiting for pacing and queues 27%, more work 27% |
| Global stage | 17 | 748 | 896 | 934 | queries 59%, other programs 10%, loop 9% | 10% | 2% | 9% |  | waiting for others 73%, more work 27% |
| Network to final | 18 | 910 | 973 | 985 | loop 11%, queries 11%, other programs 10% | 10% | 3% | 8% | slower senders 23%, distance 22% | waiting for distance 49%, more work 27%, waiting for others 16% |
| Final stage | 18 | 911 | 974 | 986 | queries 32%, loop 25%, other programs 14% | 11% | 5% | 8% | other input 3% | waiting for others 92% |
| Network to console nodes | 60 | 912 | 968 | 986 | loop 11%, queries 10%, other programs 9% | 10% | 3% | 8% | slower senders 36%, pacing and queues 12% | waiting for others 68%, more work 24% |
| Written to consoles | 60 | 913 | 968 | 986 | loop 29%, queries 19%, other programs 12% | 19% | 4% | 15% |  | waiting for others 100% |
| At consoles | 98 | 914 | 970 | 973 |  |  |  |  |  |  |

| What the slowest console waited for, mean ms | `anomalies` | `q1` | `anomalies` in the power loss |
| --- | --- | --- | --- |
| The last batch | 131 | 159 | 373 |
| A silent probe | 293 | 171 | 119 |
| Any other seal | 36 | 49 | 324 |
| Site stage | 38 | 80 | 754 |
| Region stage | 32 | 95 | 55 |
| Global and final stages | 3 | 66 | 5 |
| Distance | 136 | 190 | 101 |
| Frames, beyond the distance | 68 | 187 | 151 |
| Writing to consoles | 37 | 6 | 24 |

### What stands in the way

- **`grace`.** Seven windows in ten wait 500 ms for some probe among 19,200. So twice the hardware's limit, 322 ms, needs another promise to probes, and no faster code.
- **A console site's trio still tips over.** The worst windows of all three late spells began at New York's third trio or at Frankfurt, and none at the site that lost power. Those nodes went from 52 to 71% busy to 90 to 100% for about ten seconds.
  Queries were then 12 to 16 points of their core, the loop about 20, packets 30 to 39, and 15 to 26 were withheld. We suspect heads-ups and hedges, which add requests just when receipts are slow, and did not count them. The median machine was 41% busy.
  The next things to try are to keep consoles off a trio's nodes, and to send a console's queries on one stream, so that they share their statuses.
- **`q1`'s global stage.** Some of its slices ran in Oceania, which makes up to 300 ms of distance. Its input also took 125 ms beyond the distance, and up to 540.
- `status` still lists a shared job that is behind once for each of its queries. In the first try that was 50 problems, and none of them named the trio that had never sealed.

We did not run 1,000 machines, capped detours, or a replica that catches up over a narrow link.

## `heavy.yaml` on one machine

Release 0.6 and 8a7f06b0 took turns on 32 cores, with 1.19 million rows a second. All 300 answers equalled DuckDB's.

| Seed | Cores, 0.6 | Cores, now | p99 of `anomalies`, 0.6 | Now |
| --- | --- | --- | --- | --- |
| 701 | 6.52 | 2.54 | 1,090 ms | 667 ms |
| 702 | 5.08 | 3.95 | 786 ms | 717 ms |
| 703 | 11.43 | 8.78 | 992 ms | 3,949 ms, and 66% on time |

The machine was uneven: 0.6's own cost varied by over twice, and in the last run the lab itself lagged by a second. So the ratio is 39 to 78%, against a target of 40. The best run is 2.1 µs a row, against 1.6.

## The third question

What multiplies when a one-core trio with consoles gets slow? Its packets cost most between machines, so 27 and then 33 of those [counted them](slow-is-not-dead.md).
With that ended, do the 390 hold 20 million rows a second for minutes, through a power loss, capped detours and a narrow catch-up?

## Four runs at the peak

**No. They save 19.8 million rows a second, and no run met 99.9% or a p99 of 1.2 s.** The best had 96% of `anomalies` and 95% of `q1` on time, and the same build had 61% and 55% ten minutes later.
All ran `scenarios/half-at-peak.yaml`, for 300 to 400 s. Each console now reads its queries on one connection, as the page does, which is an easier load than the earlier runs'.
**In each run the lab lagged by over 400 ms at some time, so none is a result as a whole.** The tables give the lag, and only a row under 400 ms counts.

| Run | Built on | Machines | `anomalies` on time | What happened |
| --- | --- | --- | --- | --- |
| 1 | a3ab717a | As they came | 27% | [Standby feeds and stand-ins](slow-is-not-dead.md) began at 56 s, and it stayed behind. The placer split `q1`'s job into 64ths, and its windows from 185 s on had not come when we stopped. |
| 2 | a832dfbd, and the new rules | Others, as they came | 26% | Until 139 s it was 67% on time, and came back from each spell. Two trios with consoles were full, and one silent probe held every window for 10 s under `failover_grace`, and we did not trace why. Then we capped the detours. `q1`'s last 40 windows had not come when we stopped. |
| 3 | 9cf56f48, and the new rules | The same, **sorted**: the quickest and least withheld went to the busiest sites | 96% | Below. One machine was lost for good, by chance. |
| 4 | The same | The same, less six load machines that had lagged | 61% | Below |

Runs 2 to 4 had a bug that could end a trio's session after a slow answer to a new source. It has been fixed since, and we don't know what it cost them.

**The caps between regions spoiled runs 1 and 2.** While they were set, the test network itself took every machine 4,800 more packets a second, and the mean machine went from 50 to 74% busy. So runs 3 and 4 cut the ocean with no caps.
Three times the usual traffic would not have been enough anyway. With all global slices in North America, Europe sends it 94 Mbit/s, and its other three links together carry 12.

| Run 3, seconds | What went on | `anomalies`: on time | p50, ms | p99 | Slowest query's p99 | Receipts: p50 | p99 | Cores | Mbit/s | Lag |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30 to 158 | No fault | 99.5% | 709 | 1,697 | 2,415 | 60 | 226 | 73 | 430 | 979 |
| 158 to 190 | Europe cut from North America for 20 s; two relays killed in their first busy second | 100% | 697 | 1,067 | 1,831 | 60 | 205 | 74 | 513 | 496 |
| 208 to 245 | A node of the busiest site without power for 20 s | 100% | 724 | 1,667 | 1,956 | 61 | 239 | 72 | 396 | 903 |
| 253 to 291 | A region replica's machine held to 4 Mbit/s, where it needs about 15 | **69%** | 1,590 | 3,405 | 3,655 | 60 | 268 | 74 | 698 | 1,415 |
| 291 to 330 | It catches up over 20 Mbit/s | 100% | 758 | 1,547 | 1,861 | 59 | 205 | 69 | 457 | 462 |

| Run 4, seconds | What went on | `anomalies`: on time | p50, ms | p99 | Slowest query's p99 | Receipts: p50 | p99 | Cores | Mbit/s | Lag |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30 to 102 | No fault | 100% | 743 | 1,803 | 3,135 | 60 | 210 | 74 | 443 | 331 |
| 102 to 119 | No fault, but the smallest trio of South America stalls | **76%** | 834 | 3,345 | 4,963 | 64 | 238 | 77 | 415 | 425 |
| 119 to 150 | The cut, and two relays killed | 100% | 700 | 1,129 | 1,933 | 64 | 212 | 76 | 528 | 197 |
| 168 to 205 | The power loss. That small trio stalls again. | **36%** | 2,775 | 9,807 | 10,151 | 66 | 348 | 84 | 540 | 323 |
| 214 to 252 | That trio's soundest machine held to 4 Mbit/s; a third relay killed | **12%** | 4,053 | 8,559 | 9,327 | 65 | 451 | 85 | 845 | 325 |
| 252 to 300 | Then to 20 Mbit/s | **0%** | 31,503 | 39,519 | 39,711 | 64 | 277 | 73 | 309 | 503 |

Our sorting had given that trio three of its region's worst machines. One lost 40 to 70% of its core to its host, and another was full, so the cap was a third fault in one trio.

In runs 3 and 4 no window was missing or repeated, all consoles agreed, and 911,348 exported batches were right. Two exports failed, both from the lost machine. 150 answers equalled DuckDB's: all 50 queries in one window of run 3's cut, and in one each of run 4's power loss and starved replica.
In run 4, one probe was late in a window while its site was seconds behind, and its receipt said so.

| The brief's failure | Target | Runs 3 and 4 |
| --- | --- | --- |
| An ocean is cut | No relay overloaded, and a dead one costs no window | **Met, but with no caps.** 110 to 115 Mbit/s were relayed, 5.2 at most by one node. None was refused, and no window of `anomalies` was late. |
| A replica is 30 s behind | The state for duplicates is flat | **Met,** for one that was starved for 37 s. All nodes together remembered 129,000 to 133,000 digests before and after, and none over 1,600. But the starved machine was also a trio's member, and windows waited for its probes. |
| It catches up over a narrow link | The p99 rises by at most 50 ms, and no flow changes over four times a minute | Flows changed four times at most. **The rise is not shown:** run 3's p99 was 150 ms under its calm one, but that moves by more. The replica twice dropped its backlog, and had not caught up when the run ended. |

### The third table

Run 4, from 30 to 102 s. The median window of `anomalies` took **839** ms at its slowest console, and that of `q1` **1,200**. The worst took 1,949 and 3,256.
The hardware's limit is 161 ms, or 650 in the 54 of 72 windows that waited out a silent probe. So that is 5.2 and 7.5 times the first, and 1.3 and 1.8 times the second. Clocks had drifted by up to about 30 ms.
"Last" in the first two rows is a member that its trio went on without.

`anomalies`:

| Phase | Machines | Half | 90% | Last | Computing | Sending | Disk | Withheld | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Last batch in | 390 | 51 | 142 | 2,579 | other programs 11%, loop 11%, queries 5% | 11% | 1% | 9% | probes 50% | more work 97% |
| Seal | 390 | 79 | 197 | 5,670 | loop 18%, queries 13%, other programs 12%, JVM 3% | 13% | 6% | 11% | mates 21% | waiting for others 71%, more work 26% |
| Site stage | 262 | 116 | 274 | 776 | queries 41%, loop 16%, other programs 11%, JVM 6% | 13% | 1% | 11% |  | waiting for others 53%, more work 40% |
| Network to region | 80 | 399 | 596 | 666 | loop 11%, queries 11%, other programs 10%, JVM 3% | 10% | 1% | 10% | slower senders 39%, pacing and queues 4% | waiting for others 65%, waiting for pacing and queues 19% |
| Region stage | 80 | 440 | 619 | 804 | queries 47%, loop 12%, other programs 10%, JVM 5% | 12% | 1% | 12% |  | waiting for others 60%, more work 36% |
| Network to final | 19 | 714 | 800 | 816 | loop 11%, other programs 11% | 9% | 1% | 11% | slower senders 30%, distance 17%, pacing and queues 5% | slower machine 42%, more work 22%, waiting for distance 17%, waiting for pacing and queues 11% |
| Final stage | 19 | 715 | 805 | 830 | loop 24%, queries 18%, other programs 12%, JVM 4% | 13% | 1% | 15% | other input 13% | waiting for others 97% |
| Network to console nodes | 66 | 698 | 770 | 828 | loop 13%, other programs 10%, queries 5% | 10% | 1% | 7% | pacing and queues 38%, slower senders 14% | more work 42%, waiting for pacing and queues 33%, waiting for others 21% |
| Written to consoles | 66 | 700 | 772 | 836 | loop 55%, other programs 11%, JVM 8%, queries 7% | 10% | 1% | 4% |  | waiting for others 100% |
| At consoles | 2,400 | 721 | 794 | 839 |  |  |  |  |  |  |

`q1`, from its site stage on:

| Phase | Machines | Half | 90% | Last | Computing | Sending | Disk | Withheld | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Site stage | 261 | 144 | 320 | 962 | queries 41%, loop 16%, other programs 12%, JVM 6% | 13% | 1% | 12% |  | more work 51%, waiting for others 43% |
| Network to region | 82 | 456 | 618 | 692 | queries 14%, loop 10%, other programs 9% | 9% | 1% | 9% | slower senders 39%, pacing and queues 5% | waiting for others 74%, more work 11% |
| Region stage | 82 | 511 | 651 | 894 | queries 59%, loop 9%, other programs 8%, JVM 4% | 9% | 1% | 10% |  | waiting for others 61%, more work 36% |
| Network to global | 17 | 800 | 954 | 981 | queries 19%, loop 13%, other programs 13% | 12% | 1% | 12% | slower senders 17%, pacing and queues 7%, distance 4% | more work 36%, waiting for pacing and queues 32%, waiting for others 32% |
| Global stage | 17 | 874 | 1,037 | 1,122 | queries 53%, loop 11%, other programs 11%, JVM 4% | 10% | 1% | 11% |  | more work 49%, waiting for others 46% |
| Network to final | 19 | 1,097 | 1,162 | 1,193 | loop 11%, other programs 9%, queries 5% | 8% | 1% | 8% | slower senders 35%, distance 14%, pacing and queues 6% | slower machine 42%, more work 24%, waiting for distance 17%, waiting for pacing and queues 15% |
| Final stage | 19 | 1,102 | 1,168 | 1,204 | queries 33%, loop 26%, other programs 7%, JVM 5% | 12% | 1% | 11% | other input 5% | waiting for others 100% |
| Network to console nodes | 63 | 1,100 | 1,164 | 1,208 | loop 13%, other programs 10%, queries 8% | 10% | 2% | 7% | pacing and queues 35%, slower senders 11% | waiting for others 38%, more work 38%, waiting for pacing and queues 25% |
| Written to consoles | 63 | 1,101 | 1,164 | 1,208 | loop 54%, queries 10%, other programs 10%, JVM 3% | 12% | 2% | 6% |  | waiting for others 100% |
| At consoles | 98 | 1,102 | 1,178 | 1,200 |  |  |  |  |  |  |

### What stands in the way now

- **Every window waits for the slowest of 130 trios, and these machines are uneven.** The median one was 45% busy, but in run 2 the hosts withheld 30 to 49% from 35 of them, for minutes. A trio bears one such member, and not two. Nothing takes a seat from a member that only limps.
- **Stages still fill weak machines.** The slowest calm windows began at two small trios whose members also ran later stages. `q1` is slower than in the second table, 1,200 ms against 973. Its global slices were now all in North America, and its regions' frames took 209 ms beyond the distance.
- **One member on a starved link holds its site's windows for up to 3.5 s.** The logs show one or two probes in their failover time. We did not trace why they stay with it.
- **`grace`**, as before: three windows in four wait 500 ms for some probe.
- **The lab.** A few of its 66 load machines stall for a second, and which ones changes between runs.

We did not run `target.yaml`, since this had not held.
