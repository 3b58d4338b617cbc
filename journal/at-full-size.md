# At full size

This follows [where the time goes](where-the-time-goes.md), whose runs at the peak were 26 to 96% on time, and were all spoiled by a lab that lagged.

## The questions

1. Do 390 one-core machines, taken as they come, keep every query on time at 20 million rows a second, through one fault at a time? If not, which machines set the time, and what are they doing?
2. With 155 sites, how long is the worst window when one site, the placer's site or three sites are lost?
3. Why does the lab lag, and on what does a busy node spend its core?

One machine can't answer the first: the nodes need 70 cores and the load 30 more, and the tail comes from machines that differ. The second's replay and decision did not show with a region of six trios.
The third needs real machines too, since packets and withheld time are half of their cost, but a twelfth of the size will do. So that comes first: 30 nodes with the same load each, and 12 machines for probes and consoles.

## The rehearsal

`half-at-peak.yaml` cut to 10 sites, 1,600 probes and 400 consoles, at 6f4f881b, once. Every window was on time through a cut with two capped detours, a power loss and a member held to 4 Mbit/s. 50 answers from inside the cut equalled DuckDB's.
These hosts withheld only 0 to 5%, so it had none of the large runs' weak machines.

| % of a core, with no fault | Workers | Loop | Kernel's network and the tunnel | Disk | JVM | Withheld | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A member of a trio with 390,000 rows a second, with consoles and region stages | 8 | 9 | 15 | 2 | 3 | 6 | 48 |
| One of 200,000, with the region stage of `anomalies` | 12 | 8 | 10 | 2 | 4 | 5 | 54 |
| Its mate, with fewer stages | 4 | 4 | 6 | 1 | 2 | 3 | 76 |

The rest is the kernel's other work and our own sampling. **Moving a trio's batches costs more than querying them:** the first node got 1.7 MB a second from probes, and sent 3.3 to its mates and got as much back.
The JVM's own profile was flat. The scan was 26% of it, HTTP 12%, and writing the log 7%. So we looked for no hot spot.

The power loss was the worst phase, with a window of 1.3 s. The placer gave the dead node's replicas to a survivor of the same trio, which was then full for 20 s. The probes swung between the two survivors: one took 984 batches a second, then 10, then 989.

**We were wrong about the lab.** We took its lag for the generator's own cost, or its collections. With 200 probes on two cores it takes 0.11 to 0.17 of a core, the tunnel included, and its longest pause was 46 ms.
Three sets of JVM options did alike. The one lag over 50 ms, of 162, came in a second in which the host withheld over half of that machine. So the generator is unchanged.
The large runs give it a fixed heap that is touched in advance, and a high priority. Beside it, a real-time thread on each core notes how long the machine itself stood still.

## The first run at the peak

`half-at-peak.yaml` at b9a289e62, once, lengthened to 470 s and with a fresh seed. It had 390 one-core machines **as they came**, 97 of two cores for 200 probes each, and 12 for consoles. The network was as in the earlier runs, and clocks drifted by -10 to 33 ms.
Hosts withheld 6% from the median machine, 18% at the 90th percentile, and 47% at most. The median machine was 41% busy.

**No window of any query was late for 340 s, through four faults. Then two spells missed the target:** over the whole run `anomalies` was 97.3% on time, and the worst query 93.5%.
The lab lagged by over 400 ms in 22 of the 470 seconds, so the run as a whole is no result, and nor are the rows with a bold lag. All changes were measured together, on other machines than the earlier runs', so none gets its own gain here.

| Seconds | What went on | `anomalies`: on time | p50, ms | p99 | The worst query: on time | The slowest p99 | Lag |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 to 110 | No fault | 100% | 680 | 1,244 | 100% | 1,377 | **498** |
| 110 to 186 | Europe cut from North America for about 50 s. The busiest of South America's relays, with 5 Mbit/s, killed at 139. | 100% | 689 | 1,134 | 100% | 1,877 | 272 |
| 186 to 246 | A node of the busiest site without power for 20 s | 100% | 657 | 846 | 100% | 1,190 | 302 |
| 246 to 311 | A member with a region replica held to 4 Mbit/s for 35 s | 100% | 660 | 855 | 100% | 1,211 | **479** |
| 311 to 340 | Another such member paused, from 315 to 345 | 100% | 678 | 1,161 | 100% | 1,579 | **1,178** |
| 340 to 409 | Its mate is starved by its host. It resumes, on 35 Mbit/s. | **81.9%** | 705 | 5,473 | **76.2%** | 5,999 | **728** |
| 409 to 441 | Each node held to 8 Mbit/s on each way round the Atlantic | 100% | 601 | 911 | **81.3%** | 3,617 | 316 |
| 441 to 470 | The same, and the ocean cut | 100% | 671 | 952 | **60.6%** | 3,472 | 263 |

**The first spell was two faults in one trio.** While one member was paused, the host took 63 to 73% of a second one for 4 s. Windows then took 3 to 5 s to seal, which nothing can help.
But it lasted 12 s more. Both sound members were full, and sent 4.5 to 7.3 MB of frames a second, where they usually sent 2. Their seals were back under 1.4 s five windows before their site stage was. So this run doesn't show what a narrow catch-up costs by itself.

**The second spell was pacing, and began before the cut.** A region replica of `q1` sends 0.5 MB a window, which takes 500 ms at the cap. Its frames took 935 ms beyond the distance, and 2,660 in the slowest tenth.
The slowest were all from one new sender, which sent under 300 kB a second on a way that carried 1,000. Flows also left the direct ways: relays carried 80 to 210 Mbit/s with no cut, against 90 to 130 in the cut with no caps.

**The lab's lag is its hosts'.** 93 of the 97 load machines stayed under 400 ms. 18 of the 22 seconds were on one, whose host withheld a third of it, and 89% in the worst second. No real-time thread there waited over 127 ms, so it crawled and did not stand still.

### The table

From 30 to 110 s. Times are ms after the window's end.

| | `anomalies` | `q1` |
| --- | --- | --- |
| The median window, at its slowest console | **763** | **962** |
| The worst window | 1,383 | 1,422 |
| The hardware's limit: 150 of distance, 10 for the last batches, and 0.7 for a sync | **161** | **161** |
| The limit in the 53 of 80 windows that wait out a silent probe | 650 | 650 |

That is 4.7 and 6.0 times the hardware's limit, and 1.2 and 1.5 times what the promise to probes allows. A receipt took 66 ms, and the slowest 1% over 206.

`anomalies`:

| Phase | Machines | Half | 90% | Last | Computing | Sending | Disk | Withheld | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Last batch in | 390 | 44 | 74 | 332 | other programs 13%, loop 11% | 12% | 2% | 8% | probes 49% | more work 48%, slower machine 40%, waiting for probes 12% |
| Seal | 390 | 63 | 140 | 586 | loop 18%, queries 13%, other programs 11%, JVM 5% | 12% | 10% | 10% | mates 19% | fault: a silent probe 49%, waiting for others 39% |
| Site stage | 261 | 100 | 216 | 648 | queries 39%, loop 17%, other programs 11%, JVM 8% | 13% | 1% | 11% |  | waiting for others 58%, more work 29%, slower machine 11% |
| Network to region | 81 | 326 | 575 | 610 | loop 12%, queries 11%, other programs 10%, JVM 4% | 10% | 1% | 10% | slower senders 38%, pacing and queues 4% | waiting for others 72%, more work 20% |
| Region stage | 81 | 369 | 576 | 678 | queries 51%, loop 11%, other programs 10%, JVM 5% | 10% | 1% | 11% |  | waiting for others 72%, more work 21% |
| Network to final | 19 | 671 | 728 | 735 | loop 11%, other programs 10% | 8% | 2% | 10% | slower senders 33%, distance 21% | waiting for distance 39%, slower machine 29%, more work 19%, waiting for others 12% |
| Final stage | 19 | 672 | 728 | 738 | loop 34%, queries 18%, JVM 9%, other programs 7% | 11% | 2% | 9% | other input 10% | waiting for others 96% |
| Network to console nodes | 66 | 663 | 725 | 748 | loop 12%, other programs 11% | 10% | 2% | 8% | slower senders 45%, pacing and queues 7% | waiting for others 61%, more work 20%, slower machine 19% |
| Written to consoles | 66 | 664 | 726 | 752 | loop 58%, other programs 10%, JVM 6% | 10% | 2% | 11% |  | waiting for others 99% |
| At consoles | 2,400 | 682 | 740 | 763 |  |  |  |  |  |  |

`q1`, from its site stage on:

| Phase | Machines | Half | 90% | Last | Computing | Sending | Disk | Withheld | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Site stage | 260 | 118 | 246 | 754 | queries 40%, loop 16%, other programs 12%, JVM 7% | 13% | 1% | 11% |  | waiting for others 45%, more work 42%, slower machine 12% |
| Network to region | 82 | 349 | 572 | 612 | queries 15%, loop 11%, other programs 9%, JVM 3% | 9% | 1% | 9% | slower senders 38%, pacing and queues 4% | waiting for others 74%, more work 18% |
| Region stage | 82 | 406 | 578 | 760 | queries 57%, loop 10%, other programs 8%, JVM 4% | 8% | 1% | 10% |  | waiting for others 52%, more work 40% |
| Network to global | 18 | 700 | 820 | 858 | queries 18%, loop 12%, other programs 11% | 9% | 1% | 9% | slower senders 23%, distance 11%, pacing and queues 4% | waiting for others 65%, more work 16%, waiting for pacing and queues 12% |
| Global stage | 18 | 724 | 870 | 908 | queries 62%, other programs 9%, loop 8%, JVM 4% | 7% | 1% | 8% |  | waiting for others 79%, more work 20% |
| Network to final | 19 | 926 | 950 | 960 | loop 10%, other programs 8%, queries 5% | 7% | 1% | 7% | slower senders 35%, distance 24% | slower machine 39%, more work 28%, waiting for distance 28% |
| Final stage | 19 | 926 | 958 | 966 | queries 34%, loop 24%, other programs 8%, JVM 7% | 9% | 2% | 14% |  | waiting for others 91% |
| Network to console nodes | 62 | 914 | 950 | 970 | loop 11%, queries 10%, other programs 9% | 9% | 3% | 7% | slower senders 36%, pacing and queues 12% | waiting for others 82%, slower machine 14% |
| Written to consoles | 62 | 915 | 951 | 970 | loop 53%, queries 12%, other programs 8%, JVM 4% | 8% | 5% | 6% |  | waiting for others 100% |
| At consoles | 98 | 918 | 954 | 962 |  |  |  |  |  |  |

Four of `q1`'s eight slowest windows lost 445 to 463 ms between Asia and North America, on a way with no cap. Without those, its p99 would still have been over 1.2 s: the others lost 400 to 600 ms to a slow last batch, or to slow stages.

## Lost sites, among 155

`many-sites.yaml` at b9a289e62, once, shortened to 300 s, on the same machines. 390 nodes had a one-core machine each, and 75 shared two-core ones, two to a machine. A lost site was cut off from its probes too. The lab lagged by at most 138 ms, so the run is valid.

| The worst window of the 39 queries that leave sites out, s | At 583111f9 | Now | Target |
| --- | --- | --- | --- |
| The smallest site is lost | 9.4 | **4.8** | 3.5 |
| It is lost again, before `anomalies` counts it again | 12.8 | **3.8** | 3.5 |
| It returns, each time | 2.8 and 3.6 | **2.9** and 1.4 | On time |
| The placer's site is lost | | 5.6 | 6 |
| Three sites are lost, 6 to 7 s apart | | 3.6, 3.5 and 5.1 | 6 |

The test network took that long to spread a cut, so the three losses did not overlap as they do in `come-and-go.yaml`. With no fault, the p99 of `anomalies` was about 750 ms.

**The replay no longer shows:** when one site was lost, `anomalies` came no later than the light queries. What is left is the decision. In the two losses of the small site, the hold was agreed 2.8 and 1.9 s after the window's end. The decision was agreed 1.2 s after that, and consoles had the window 0.7 s later.
The late windows after the first return were those of `q1` to `q9`, which share a job with a query that had waited and was catching up.

## The second question at the peak

Since that run, a member that is short of CPU is spared work, a slow disk no longer holds up probes, and a replay has a budget. Do those shorten a weak trio's spell, and does the narrow catch-up cost anything when no second fault falls on it? The same size is the least that has the weak machines.
