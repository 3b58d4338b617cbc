# Scale: what held on separate machines, and what did not

Release 0.3 holds a fifth of the target: 159 nodes, 50 queries and 3.9 million rows a second, and 5.4 million too. Release 0.2 collapsed there.
**Half of the target, on 390 nodes, did not hold, and nor did the whole, on 1,000 machines.** The newest runs come first.

## The slice with 50 queries, once joiners took live input

`slice-fifty-faults.yaml` at 4ab7408, once, on 51 one-core machines, after [the changes to joiners](joiners.md). No stage was sliced beforehand. Delays are in ms.

| Seconds | Million rows/s | What went on | `anomalies`: p50 | Worst | Slowest query's p99 | The same at 83244f0 |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 60 | 1.0 and 1.4 | The ramp | 262 | 1,630 | 1,539 | 3,923 |
| 60 to 128 | 2.0 | The placer's splits | 455 | 980 | **1,789** | 3,115 |
| 128 to 170 | 2.0 | An operator split two stages of 150 and 185 MB | 332 | 861 | 1,302 | 1,473 |
| 170 to 199 | 2.0 | Power loss of a node with a slice of `anomalies`, and its restart 25 s later | 367 | 1,068 | 1,125 | 1,565 |
| 200 to 230 | 2.8 | A step of 43%. The job by prefix was split twice. | 588 | 1,062 | **6,439** | 1,282 |
| 230 to 260 | 3.5 | More splits and moves | 656 | 1,509 | **2,941** | 4,295 |
| 260 to 290 | 4.2 | Five or more nodes over 95% busy | 1,103 | **6,067** | **11,319** | |

50 answers from the power loss equalled DuckDB's, and 45,672 exported batches were right. `lab check` fails the run for its late windows, as the scenario raises the load until it fails.

Splits at a steady load are about half as dear as before. The step to 2.8 million was much worse than in the earlier run. The job by prefix had only two slices in Europe when it came, and its split to four began 15 s later.
We take that for the cause, but the machines differ from run to run, and we did not repeat it. The 390 nodes were not run again, so the cure for their joiners has been seen only on nine nodes and here.

## With a placer that doesn't wait

Each run was made once, with probes coming and going and no stage sliced beforehand, on machines like those of [the next section](#release-03). See [the placer's changes](placer-liveness.md).
Delays are in ms. The slowest query is nearly always one of the ten by prefix, which share a job.

### The slice with 50 queries

| Million rows/s | Commit | What went on | `anomalies`: p50 | Worst | Slowest query's p99 | Cores | Mbit/s between regions |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.48 | 0f7268e | | 285 | 831 | 1,034 | 7.6 | 29 |
| 0.97 | 0f7268e | Two splits | 306 | 1,049 | **2,201** | 9.3 | 54 |
| 2.0 | 0f7268e | A split that replayed for 104 s | 525 | 1,433 | **3,037** | 14.2 | 80 |
| 2.8 | 0f7268e | | 607 | 1,698 | 1,957 | 16.1 | 104 |
| 0.97 | 83244f0 | The first splits and moves | 477 | 874 | **3,923** | | |
| 1.4 | 83244f0 | The same | 340 | **2,777** | | | |
| 2.0 | 83244f0 | Three splits by the placer | 409 | 1,390 | **3,115** | 12.5 | 96 |
| 2.0 | 83244f0 | An operator split two stages | 345 | 891 | 1,473 | | |
| 2.0 | 83244f0 | Power loss of a node with a slice of `anomalies`, repaired in 12 s | 349 | 921 | 1,565 | | |
| 2.8 | 83244f0 | | 382 | 873 | 1,282 | 12.3 | 101 |
| 3.5 | 83244f0 | Eight nodes over 90% busy | 960 | **3,049** | **4,295** | 16.4 | 126 |

The first run is `slice-fifty.yaml`, and the second `slice-fifty-faults.yaml`. So the slice holds 2.8 million rows a second once it is sized, and not 3.5. **Neither run kept 99% of the by-prefix windows
on time on the way up,** and `lab check` failed both. In the second, one node stood still for 1 s and another sent no status for 1.7 s in those spells. We didn't find out why.
In that run 100 answers equalled DuckDB's and 45,672 exported batches were right. The first compared none.

At 2 million, the JVM of a hot node used 41% of its core and the whole machine 78%. Site stages took 16 points, dividing their frames into slices 3 more, and the loop 15.
With no rows, the median node made 55 UDP sends a second with three queries and 67 with fifty. That leaves out TCP inside a site, which we couldn't tell from the tunnels' own.

### A fifth of the target, and beyond

`fifth-and-beyond.yaml`, at 83244f0, on 159 nodes.

| Seconds | Million rows/s | What went on | `anomalies`: p50 | p99 | Worst | Slowest query's p99 | Cores | Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 90 | 1.1 to 2.6 | The ramp | 291 | 1,720 | 1,731 | 1,773 | | |
| 90 to 144 | 3.9 | The last step, with six splits | 607 | 1,062 | 1,135 | 1,702 | 30 | 181 |
| 144 to 176 | 3.9 | An ocean cut of 20 s, with 60 Mbit/s on Europe's other links | 618 | 1,035 | 1,151 | **2,165** | 30 | 175 |
| 181 to 213 | 3.9 | Power loss of three nodes in three regions | 319 | 912 | 974 | 1,147 | | |
| 214 to 244 | 3.9 | A node paused for 30 s | 310 | 819 | 841 | 1,271 | | |
| 244 to 278 | 3.9 | Its return, capped at 40 Mbit/s | 651 | 940 | 963 | 1,178 | | |
| 280 to 320 | 5.4 | | 484 | 963 | 1,025 | 1,620 | 30 | 177 |
| 320 to 360 | 7.7 | | 663 | 1,578 | 1,641 | **3,033** | 43 | 350 |
| 360 to 400 | 10.8 | 28 nodes over 90% busy | 3,557 | **8,719** | **8,823** | **42,527** | 57 | 458 |

The first row has the worst of its three steps. Over the first 280 s the slowest query's p99 was 1,744, so every query had 99% of its windows on time. The step that had made the by-prefix job 3.5 s late cost it 1.7 s,
since most of its zones had been split ahead. No node was called limping. 100 answers from the cut equalled DuckDB's, and 185,436 exported batches were right. `lab check` fails the run for its last two steps.

**The power losses and the pause hit trio members, but no region or global replica.** We had chosen nodes that held those, and splits had moved them off by then. The busiest sites' trios are the limit: at 7.7 million,
site stages were 17 of the 38 points that their JVMs used. The records of an earlier run of this scenario were lost in collecting them.

### Half of the target

`half.yaml`, at 92759eb: 390 nodes at 120 sites, 19,200 probes and 2,400 consoles. We stopped it at 225 s.

| Million rows/s | `anomalies`: p50 | Worst | On time | Slowest query's p99 | Cores | Median machine |
| --- | --- | --- | --- | --- | --- | --- |
| 2.8 | 754 | 4,151 | 90% | 4,107 | 60 | 31% |
| 4.2 | 753 | 1,107 | 100% | 1,735 | | |
| 6.3 | 969 | 6,807 | 71% | 6,763 | 65 | 32% |
| 9.5, the target's share | 15,463 | 30,271 | 0% | 86,719 | 110 | 55% |
| 9.5, with an ocean cut, two power losses and a pause | 46,847 | 48,319 | 0% | 88,063 | 110 | 76% |

No split was called off and no node was called limping. 100 answers from the second step equalled DuckDB's, and 198,752 exported batches were right. Two requests for an export timed out, 649,338 windows that consoles
were due had not come when we stopped, and probes were given up on 29 times while they were still sending. The faults came to a cluster that was already behind.

- **New replicas of `anomalies` didn't catch up.** In North America a snapshot of about 165 MiB took 11 to 16 s. The new slices had still not caught up 55 s later, and fetched another. Five of that query's six splits
  never finished. One old replica's node was then saturated, and windows were late while the median machine was a third busy. [The likely cause](joiners.md) was found later, on nine nodes. The run has not been repeated.
- **Once the hot trios were behind, the placer made it worse.** The by-prefix job's slices reported as much work after each split as before, and it went on to 16 and 32 slices, which the trios had to divide and send.
  [Three rules](placer-liveness.md#what-the-real-runs-then-showed) came from that, and have not been run on real machines.
- **The cluster's size costs nothing by itself.** Early in the warm-up, before any split, the median console node was 35% busy and other nodes 22%, against 36% and 24% among 159 nodes. At the same share of the full load they were at 74% and 52%, against 47% and 38%.
  That came with the slices and the catching up, which we didn't separate. The slices that each trio feeds grow with its region's load, so its packets do too.

### The simulator at 1,000 nodes with 50 queries

By [benchmarks/cluster-size](../benchmarks/cluster-size/README.md), seed 2, with next to no rows, through an ocean cut. Both runs kept every promise. The p99 was 323 ms, healthy and in the cut.

| Mean packets a second to other sites | Before | With a job's final replicas kept together |
| --- | --- | --- |
| A node with final replicas, and how many there are | 162, 80 | 118, 61 |
| A node with a region or global replica | 164 | 146 |
| A node that only ingests | 25 | 23 |
| Mbit/s between regions, in all | 37.6 | 34.5 |

The median node held 3.8 MiB, and the placer 13. A profile showed 7% of the simulator's time in looking sites up by name in a tree, which is now a hash table. A query whose final stage reads every site directly
took the busiest nodes from 290 packets a second to 1,400.

## Release 0.3

Each run was made once, at 2147021, with probes coming and going. Nodes had virtual machines with one AMD EPYC core and 4 GiB, and 1,500-byte packets.
Processors can differ by a factor of two, and traffic went through tunnels that use the same core. Five regions were 40 to 150 ms apart one way, and
sites of one region had no delay between them. Delays are in ms, from `lab check --phase`. Cores are the JVMs' own, from `/proc`, and traffic is from the nodes' metrics.

### A fifth of the target

`scenarios/fifth.yaml`: 49 sites, 7,800 probes and 975 consoles. Another 27 machines with two cores played the probes and consoles. No stage was sliced by hand.

| Seconds | Million rows/s | What went on | `anomalies`: p50 | p99 | Worst | Slowest query's p99 | Cores | Mbit/s between regions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 30 | 1.1 | The first split | 713 | 1,568 | 1,623 | 1,586 | 26 | 75 |
| 30 to 60 | 1.7 | | 362 | 834 | 848 | 1,801 | 24 | 85 |
| 60 to 90 | 2.6 | Three splits began | 360 | 839 | 853 | 1,469 | 27 | 112 |
| 90 to 130 | 3.9 | Four more | 597 | 1,031 | 1,105 | **3,535** | 36 | 194 |
| 130 to 180 | 3.9 | No fault | 712 | 869 | 987 | 1,611 | 31 | 145 |
| 180 to 210 | 3.9 | An ocean cut of 20 s, with 60 Mbit/s on each of Europe's other links | 622 | 991 | 1,037 | **2,247** | 31 | 167 |
| 222 to 257 | 3.9 | Power loss of a region replica's node, for 20 s | 660 | 963 | 1,057 | 1,321 | 28 | 144 |
| 257 to 288 | 3.9 | A region replica paused for 30 s | 679 | 841 | 856 | 1,185 | 28 | 143 |
| 288 to 322 | 3.9 | Its return, capped at 40 Mbit/s | 381 | 853 | 918 | 1,199 | 27 | 145 |
| 326 to 353 | 3.9 | 5% loss across one ocean, and 1% across another | 653 | 849 | 867 | 1,428 | 27 | 150 |

Every window of `anomalies` was on time. 200 answers, from the cut and from the return, were compared with DuckDB's, and 185,289 batches with the export. None was wrong, missing, repeated or lost.
Receipts had p50 26 ms and p99 132. The median machine was 39% busy without a fault, the busiest 73%, and the largest node had 1.8 GiB.

**`lab check` still failed the run.** The ten queries by prefix had 97.3% of their windows on time, where 99% is asked. They share one job, which was late for about 35 s after the last step of the
ramp, until the placer had split its global stage and the last two regions. One of those took 968 ms a window by then. The job was also late at times in the cut. Without a fault its p99 of 1.6 s misses the target of 1 s.

The paused replica's capped catch-up was not seen to its end, since the placer had a replacement serving 3 s after its return. The crash was repaired in 44 s, with no late window of `anomalies`, where
release 0.2 had one of 4 s. The p50 is twice that of the older runs, which had no dying probes. Windows took 400 to 550 ms at worst until probes began to come and go, so we take the wait for those to be the cause.

### 1,000 machines

`scenarios/target-ramp.yaml`: 816 nodes at 250 sites, with 184 one-core machines for 40,000 probes and 5,000 consoles. The cluster formed. Just over a minute before the first probes, we asked for 8 slices
of `anomalies` in each region, and 16 for each of the by-prefix job's two stages.

**It fell behind in the warm-up, below 5.9 million rows a second, and the heavy queries never came back.** At one console, `anomalies` was 17 s late in the first ten windows, and about 50 s late at 5.9 and 8.9 million.
The by-prefix job was over 100 s late. We stopped the probes just after the step to 20 million. The consoles' records were lost in stopping them, so no answer of that run was checked.

Three things went wrong.

- **Splits that were needed were called off.** Eight of the eleven that we asked for were done. The other three, `anomalies` in two regions and the by-prefix job's global stage, had begun as the probes joined.
  A split of a stage with history is given up when any busy trio of its region seals late or any node there fails, and every split when many sites are silent or one of its new nodes is lost. The next try needs 30 s of quiet there, and each failure doubles a pause for the whole cluster. All later tries in the eight minutes that we watched were given up too.
  So one core was left with 1.7 s of work for each of Oceania's windows, and another with 22 MB a second from all regions. Only a stage's size makes a split urgent. Its work never does, though such a stage can't catch up.
- **The same share cost more.** Early in the warm-up, the median node of a console site was 84 to 91% busy, against 40% in the smaller cluster. Other nodes were at 47 to 52%, against 25%. The JVM's own part rose from 21 to 37%. About 100 of the 816 machines were saturated,
  and on those the JVM got only 35 to 40% of the core, with over 20% shown as stolen. Warming up took the same time in both clusters, so the processors were alike. We didn't separate the causes: 16 slices
  mean 16 times the streams from each trio, the probes met nodes that were still splitting, and the tunnels can hold a packet to a new peer for seconds at this size. A short profile of one saturated trio member had 46% in site stages, a fifth of it dividing frames into slices, 36% on the loop and 8% compiling.
- **The placer took busy nodes for limping ones,** 81 of them, and began 260 moves for that. Before any load it also saw silent paths and clocks that were a second off, and started standby feeds. We suspect the tunnels' delays, and didn't check.

**A second run on the same nodes showed how far ingest goes.** It began two minutes later, with warm JVMs, a warm-up of 40 s and five steps of 30 s. We had released two sites that still waited for the stopped probes.
`anomalies`, `worst_prefixes` and the by-prefix job were still minutes behind, and their catching up loaded the same nodes. The other 38 queries, by site or region, were current.

| Million rows/s offered | Saved | Receipts: p50 | p99 | Worst window of `q11`, by site, at one console |
| --- | --- | --- | --- | --- |
| 3.9 | 3.9 | 26 | 171 | 3,068 |
| 5.9 | 5.9 | 34 | 1,483 | 5,161 |
| 8.8 | 8.8 | 27 | 344 | 2,466 |
| 13.2 | 13.2 | 27 | 590 | 4,335 |
| 19.8 | 19.7 | 37 | 1,679 | 15,825 |

So the trios took the target's rows for 30 s, and no step had every window on time. No batch went without a receipt on the 158 load machines that had finished, of 159. `lab check` failed the run: 2.7 million
windows that consoles were due had not come when we gave up, and five requests for an export timed out. The 941,808 batches that were exported were right. So were 78 answers from two windows of the first step, which we compared with DuckDB's. None was of `anomalies` or the by-prefix job.
The lab itself lagged up to 507 ms at the second step.

The next things to try are to let a stage that needs over a second a window split at once, whatever else goes on; to call a split off only for trouble on its own nodes; and to let the slices settle before the load starts.
No fault was brought about at this size, since nothing was on time to begin with.

## Release 0.2

The aim was 200 machines at Lanternet's load and ten times it, and then 1,000 at 20 million rows a second. **The first two
were reached, and the third was not.** The most machines that we could get was 576. On them, 6.6 million rows a second held once
the stages had been split, and 11.5 million, which is the target's load for each machine, held for one minute.

Each run was made once. The machines were virtual, with one AMD EPYC core and 4 GiB each, and 1,500-byte packets. Processors can
differ by a factor of two. Traffic went through tunnels that use the same core: a saturated one showed 15 to 30% of its time as
stolen, and 35 to 45% in the kernel. Five regions were 40 to 150 ms apart one way, so the floor is 150 ms. Sites of one region
had no delay between them. Nodes had the ahead-of-time cache. Plans came from `lab plan`, and figures from `lab check --phase`.
Delays are those of `anomalies`, in ms, unless a query is named. CPU is the nodes' own, without the tunnels'.

| Run | Commit | Nodes | Rows/s | Answers compared with DuckDB's | Exported batches compared |
| --- | --- | --- | --- | --- | --- |
| Rehearsal | ce9f427 | 9 | up to 375,000 | 9 | 18,072 |
| Lanternet, with faults | 928d377 | 180 | 400,000 | 720, which is all | 401,592 |
| Ten times, ramp | 21c56d2 | 132 | up to 4 million | 15 | 96,120 |
| Ten times, with faults | 21c56d2 | 132 | 4 million | 45 | 192,240 |
| Fifty queries | 091b5a4 | 159 | up to 3.9 million | 200 | 187,320 |
| Largest, quick ramp | 8336996 | 462 | up to 20 million | 27 | 548,328 |
| Largest, slow ramp and faults | ba60e33 | 462 | up to 20 million | 27 | 535,480 |
| Last, with faults | ba60e33 | 27 | 660,000 | 42 | 31,752 |

No compared answer or batch was wrong, no window came twice, and all consoles agreed on every window that they got. The three
overloaded runs ended with windows undelivered. Two of them also had batches that never got a receipt, and in the slow ramp two
requests for an export went unanswered until the lab gave up. Four load machines
of the two largest runs had not finished reading the export. We didn't wait to see those clusters recover.

## Lanternet

`scenarios/lanternet.yaml`: 60 sites, 4,000 probes, JSON, 200 consoles and 384 MiB heaps. The 180 nodes had 174 machines, so six
held two. Twenty more played the probes and consoles.

| Spell | p50 | p99 | Worst | p99 of `worst_prefixes` | Mbit/s between regions |
| --- | --- | --- | --- | --- | --- |
| Healthy, 35 s | 208 | 285 | 307 | 297 | 11.6 |
| An ocean cut of 20 s, with 5 Mbit/s on each of Europe's other links | 223 | 320 | 328 | 1,308 | 15.0 |
| Power loss of a region replica's node | 209 | 274 | 293 | 426 | 12.5 |
| A region replica paused for 30 s | 205 | 276 | 285 | 578 | 12.0 |
| Its return, capped at 8 Mbit/s, with 10 across the ocean | 207 | 277 | 287 | 684 | 12.0 |
| 5% loss across one ocean, and 1% across another | 204 | 278 | 293 | 570 | 13.0 |

Healthy, the nodes used 9.5 cores in all (target 12) and at most 275 MiB (400). The p99 misses floor + 100 by 35 ms. Receipts had
p50 18 ms and p99 39, which misses 15. `worst_prefixes` misses 1 s under the cut.

**Then a site lost power for 5 s, and never caught up.** Windows stayed 18 to 24 s late for the 40 s that were left. Its nodes were
at 100% CPU, hadn't finished warming up, and refused thousands of requests. A few commits earlier, the optimising compiler had been
given a low priority, which helps when 180 nodes share a machine. On one saturated core it hardly ran, so the node stayed slow and
the core stayed saturated. f985248 dropped that, and warms up only on a new data directory. The last run shows the result.

## Ten times that

`scenarios/tenfold.yaml` with 41 sites, since only 166 machines had started: binary batches, 2 million prefixes, 5,000 routing
changes a second and 1,000 consoles.

| Rows/s | p50 | p99 | p99 of `worst_prefixes` | Receipts, p99 | Cores | Largest node, MiB | Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 500,000 | 217 | 330 | under 330 | 47 | 8.6 | 392 | 20 |
| 1 million | 220 | 331 | 425 | 45 | 8.8 | 513 | 29 |
| 2 million | 245 | 309 | 536 | 50 | 10.6 | 613 | 45 |
| 4 million | 301 | 439 | 965 | 66 | 14.0 | 793 | 72 |

A second run at 4 million had a healthy p99 of 360, and these worst windows:

| Fault | Worst |
| --- | --- |
| An ocean cut, with 30 Mbit/s on the other links (p99 of `worst_prefixes`: 1,688) | 434 |
| Power loss of a region replica's node | **3,953** |
| A region replica paused for 30 s | 1,907 |
| Its return, capped at 40 Mbit/s | 410 |
| 5% loss | 431 |
| Power loss of a site for 5 s; caught up 38 s later, and the lab itself lagged 1.1 s | 25,103 |

**The repair hurt, not the crash.** Windows were on time for the first seconds after it. Then the replacement asked its twin for a
snapshot of 230 MB, and the only live replica stood still while it made one. We knew because the other two queries stayed on time,
and the log put the request just before the stall. Since 5dff50b a twin with over 32 MiB offers no snapshot. That fix was not
measured on a healthy cluster at this load.

## Fifty queries

49 sites, 7,800 probes and 975 consoles, which is the target's share for 195 machines. Three machines held two nodes. Ten queries were distinct aggregates by prefix.
Nodes had `-Xms1g`, here and below, since a heap that grows touches its new pages inside a pause.

| Rows/s | p50 | p99 | Slowest query's p99 | Cores | Mbit/s |
| --- | --- | --- | --- | --- | --- |
| 490,000 | 247 | 477 | 753 | 20 | 156 |
| 975,000 | 255 | 376 | 769 | 22 | 242 |
| 1.95 million | 319 | 1,051 | 1,488 | 29 | 392 |
| 3.9 million | 43 s | 56 s | 57 s | 38 | 316 |

So they met the deadline at half of the target's load for each machine, and collapsed at all of it. About ten nodes were saturated,
most of them in the busiest trios, while the median node was 45% busy. Site stages run on the trio, so the placer can't move that
work. The first 40 s of input, 30 of them warm-up, were up to 13 s late too, after the placer had taken cold nodes for limping ones.

## 576 machines

139 sites on 462 nodes, with five trios at the busiest. The other 114 machines played 23,000 probes, all 20,000 routing changes a
second with bursts of 300,000, and all 5,000 consoles. There were three queries, since fifty had not held.

**With a step every 70 s, `anomalies` was stopped.** At 3.8 million rows/s the p50 was 333, and at 6.6 million 396, with spells of
up to 4.7 and 1.8 s. Five seconds into 11.5 million, a region stage passed the engine's limit of 512 MiB for past windows. We first
blamed the placer's threshold, a quarter of a 3 GiB heap, which lies above that limit. But its log showed that it was already
splitting for work, at about 30 s a zone, and had finished two of five. A query that could be split shouldn't be stopped for its
size. It is [now split instead](query-memory.md#splitting-instead-of-stopping), which was not tried at this size. The other two queries went on: up to 10 s late at 11.5 million before they caught up, and 46 s at 20 million.

The second run gave the placer 270 s at 6.6 million.

| Seconds | Rows/s | What went on | p50 | p99 | On time | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| 30 to 100 | 6.6 million | The first splits; two were called off | 9,855 | 15,743 | 10% | 70 |
| 100 to 270 | 6.6 million | The other splits, and then calm | 391 | 1,690 | 99.6% | 51 |
| 190 to 270 | 6.6 million | Calm | **342** | **620** | 100% | 46 |
| 270 to 328 | 11.5 million | Two more splits began at 311 | 425 | 1,665 | 100% | 65 |
| 328 to 356 | 11.5 million | No fault yet | 5,171 | 6,663 | 4% | 79 |
| 356 to 506 | 11.5 million | Loss, an ocean cut under caps, a power loss, a pause, a site's power loss | 50 s | 152 s | 0% | 76 |

In the calm spell, receipts had p99 55 ms, the largest node 1.9 GiB, and regions exchanged 144 Mbit/s. The faults came to a cluster
that was already behind, so they say nothing about a healthy one. The step to 20 million, at 540 s, gave no window.

**What limits it** is a few busy sites, not the cluster: the median machine was 23 to 35% busy in the spells that we looked at. Each time that windows
fell behind for long, nearly all the nodes of one site with several trios were saturated: `nyc` at 30 s, and `sao` at 330.

- Both times a split of that region had just begun. Its replay runs the site stages again, on the nodes that take ingest.
- A source belongs to one trio by a hash that probes don't know. So at a site with five trios, four batches in five are forwarded.
- Once receipts take over 150 ms, probes send each batch to more nodes, which keeps a saturated site saturated.

The first rests on the times in the logs, and the others on the design: we took no profile. We also ran `query explain` and `status`
just before 330 s, and can't rule that out. The next things to try are to tell a probe its trio in the receipt, to pace a replay by
the ingest node's spare time, and to let an operator give a stage its slices before the load comes.

## The last run

At ba60e33, on nine sites in three regions (floor 90 ms), with 1,320 probes: the target's load for each of 33 machines. Every promise held.

| Spell | p50 | p99 | Worst |
| --- | --- | --- | --- |
| Healthy, 15 s, soon after a cold start | 304 | 505 | 520 |
| 5% loss | 279 | 494 | 501 |
| An ocean cut, with 30 Mbit/s on the detour | 272 | 502 | 525 |
| Power loss of a node in the busiest trio | 301 | 466 | 492 |
| Power loss of a site for 2 s, excused from the deadline; caught up 26 s later | 6,795 | 16,959 | 17,023 |

## Earlier runs, on up to 51 machines

They found what had to change first. At 1d44751, 30 nodes held 400,000 rows/s with p99 333. At 1.2 million, the placer split four zones in
the same millisecond, and a crash during that made windows 28 s late: hence today's pacing. Fifty queries on nine nodes ran 12 to 19 s
late. A cold start of 180 nodes on 41 cores, under full load, gave no window in 95 s. At 6e5077a, nine nodes kept every acknowledged
batch through power loss of all nine. A delay of 2.4 s that we first blamed on ingest was [the lab's own consoles](lab.md).

## The simulator, up to 1,000 nodes

These runs are older than all but the last section above. By [benchmarks/cluster-size](../benchmarks/cluster-size/README.md), one seed each. With Lanternet's three queries and
next to no rows (541ce9c), traffic is almost all overhead. Each run went through an ocean cut and kept every promise.

| Sites | 15 | 60 | 250 (1,000 nodes) |
| --- | --- | --- | --- |
| Median node: kbit/s and packets/s sent to other sites | 26, 25 | 21, 20 | 16, 13 |
| Median node: peers in 20 s | 17 | 28 | 27 |
| Median node: reachable heap, estimated | 1.2 MiB | 1.3 MiB | 1.9 MiB |
| Busiest node: kbit/s received | 101 | 179 | 805 |
| Largest heap | 1.9 MiB | 2.4 MiB | 10.6 MiB |
| Most kbit/s sent by a node during the cut | 119 | 178 | 405 |
| p99 delay, healthy and during the cut | 145, 183 ms | 220, 270 ms | 229, 229 ms |

So an ordinary node's traffic doesn't grow with the cluster, and the cut made no herd. Its memory grows by its copy of the
topology, under 1 KiB for each node. The placer's does grow, with the square of the sites, for its history of links. In
every run the first windows after forming took 3 to 3.7 s. No storm of mixed faults was run at 1,000 nodes.

Two more runs at 60 sites (116dc97) were stopped before their final comparison of answers, to free the machine:

- At Lanternet's 400,000 rows/s, with 20 Mbit/s between each pair of regions, regions exchanged 10.9 Mbit/s, and 13.1 in an
  ocean cut. The p99 was 265 ms healthy, 328 in the cut, 341 with the busiest replica paused for 30 s, and 265 after it.
- **With 50 queries and next to no rows, the median node sent 319 packets a second, against 20 with three**, and regions
  exchanged 34 Mbit/s. Overhead is paid for each query and stream.

A newer run of 1,000 nodes at 400,000 rows/s (ce9f427) gave no figures. Its seed drew an extra query that returns most rows, and a
console was told that a window was no longer kept. That [was a stopped query](simulator.md#the-window-that-was-no-longer-kept). Fifty queries have not been simulated at 1,000 nodes.

## The figures as of 0.4

These are virtual machines with one core each, 1,500-byte packets, binary batches, 2 million prefixes and probes that come and go, run by `lab plan`. Their
processors differ by up to a factor of two, and their tunnels use the same core. Only a sample of the answers was checked.

| Scenario | Nodes | Queries | Million rows/s | Outcome |
| --- | --- | --- | --- | --- |
| `slice.yaml` | 51 | 3 | 5.1 (target 5) | Every window of every query is on time, the worst at 1.6 s. At 6.3 million they are late. |
| `slice-faults.yaml` | 51 | 3 | 3.4 | A node of the busiest site loses power: 0.85 and 0.86 s (target 1). After that whole site is off for 2 s, results are on time again in **32 and 35** s (target 20). |
| `slice-fifty-faults.yaml` | 51 | 50 | 2.0 (target 2) | The slowest query's p99 is 1.3 s in an operator's splits, **1.8** in the placer's (target 1.5), and 1.1 through a crash and its repair. `anomalies` is on time up to 3.5 million, but a sudden step to 2.8 makes the heaviest queries 6 s late until they are split. |
| `fifth-and-beyond.yaml` | 159 | 50 | 5.4 | At 3.9 million, through an ocean cut, power losses and a freeze, the worst window of `anomalies` takes 1.15 s. Every query is 99% on time over the run, though the slowest has a p99 of **2.2** s during the cut. |
| `half.yaml` | 390 | 50 | **4.2** (its share of the target is 9.5) | Late from 6.3 million. |
| `target-ramp.yaml` | 816 | 50 | **Under 5.9** (target 20) | Ingest saves 19.7 million rows/s, but the heavy queries fall minutes behind. This run had an earlier placer. |

The 390 nodes fell behind because new slices of a large stage never caught up. Such slices now take live input while their state travels, and a split of 235 MB takes 9 s on nine nodes.
The last three rows are from before that, and have not been measured since.
The journal has the details.
