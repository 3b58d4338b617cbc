# Where the time goes

390 one-core machines held 9.5 million rows a second in [the first run](#the-first-table). [After the big changes](#after-the-big-changes) they keep up with 19.8 million, but a busy console site makes 4 to 6% of the windows late.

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

What multiplies when a one-core trio with consoles gets slow, and keeps it slow? On one machine a packet costs a tenth as much, and the trio doesn't tip.
So 27 machines count requests, messages and packets at three such sites. Then: with that ended, do the 390 hold 20 million rows a second through a power loss, capped detours and a narrow catch-up?
The first large run collapsed, when regional feeds and stand-ins began for nodes that were only slow. A second asks the same with both ended.
