# A bounded fan-in

## The problem

From 48 simulated nodes to 1,000, the busiest node's datagrams went from 218 a second to 424, and its regular peers from 36 to 191. The aim is half more at most. That node always had a region's stage of `anomalies`.
We had blamed the region's 31 trios. They were only 62 of its peers: 72 were the world's route feeds, and about 35 the relays of their detours.

## Options

| Option | Verdict |
| --- | --- |
| A placed stage of combiners, as [first planned](room-ahead.md) | Not built. It needs a new scope in the catalog, in suspensions and in repairs, and a site whose loss holds a query that doesn't read it. |
| Combiners that any window can be asked of | Not built. They would need the wants, retained frames and priorities of a site stage, for replays that gain nothing, since those fill their packets anyway. |
| Forwarding frames unmerged | Not built. Merging is 15 lines, and makes eight frames by region as small as one. |
| **Unplaced combiners, for small live frames only** | Chosen |

Partial aggregates merge to the same result in any grouping, and other rows are a bag. So a consumer may choose its way for each window, and twins need not agree.

- **A group is named by its trios,** and one of them hosts it. Two catalogs can't disagree on what a name means, and the query needed the host's site anyway.
- **A combiner only goes forward.** Whatever else it is asked, it calls gone, and the consumer reads the trios for ten windows. So does a consumer whose window is a second late: two members that say gone and a dead one would hold it for ever.
- **Up to 16 trios are read directly.** That is Lanternet's largest region, which therefore runs as before. The hop costs 10 to 15 ms.
- **So are frames of over 4,000 bytes for each trio.** By arithmetic, not by a run: sites share few of two million prefixes, so a combiner would save about a quarter of the consumer's bytes, and send and merge them all once more.
  Splits already bound a slice's bytes. **A heavy slice therefore still has two flows for each trio,** until its share of a trio's frame is small.
- **All jobs have the same host,** so a trio's frames share packets. That is why the mean falls too. The slices of one stage take turns, or the host would become the busiest node.

We first wrote the consumer's side as a wrapper of the streams. On paper that could count rows twice: a run that hears of the host's frame may subscribe anew before the other seven inputs have their empty ones.
So all eight get the window before the run hears of any.

## What it gained

Counted as `benchmarks/census/Packets.java` does, on one seed, with next to no rows. Datagrams a second, in and out:

| | 48 nodes | 1,000, before | 1,000, with combiners |
| --- | --- | --- | --- |
| 6 queries: the busiest node; the mean | 218; 91 | 424; 52 | 267; 41 |
| 53 queries: the same | 237; 112 | 451; 69 | 336; 55 |
| 53 queries: p50 and p99 delay, ms | | 148; 228 | 163; 242 |

The busiest nodes were then those of console sites, which hosted groups beside their final replicas. Hosts now avoid consoles. And placement, which keeps a job's final replicas together to share packets, had put 19 on a node
with 44 subscribers each. It now counts a node's streams beyond 400 as load, which alone took the most flows from 1,025 to 410.

`benchmarks/growth` with all of that, 50 queries, 200 rows a second for each node and CPU charged. One run on a busy machine; no delivery was late. The most at any node:

| Nodes | 51 | 160 | 390 | 1,000 | Growth |
| --- | --- | --- | --- | --- | --- |
| CPU, ms/s | 18.3 | 17.3 | 17.4 | 19.7 | 8% |
| Packets/s | 294 | 247 | 285 | 371 | 26% |
| Flows, counted as streams | 296 | 321 | 359 | 410 | 39% |
| kbit/s | 1,216 | 1,108 | 1,362 | 2,422 | **99%** |
| Peers | 45 | 60 | 110 | 265 | The placer hears every site |

That load is a hundredth of the target's, so nearly all frames are small. At the target's, the jobs by prefix would not be combined.

Packets were never a likely cause of [the failure on 390 machines](scale.md#half-of-the-target): 400 a second are 1% of a core.

## How it was checked

Random queries give DuckDB's answers with the sites' frames combined in two windows of three. With the threshold lowered to one trio, 60 seeds of the simulator at five sites kept every promise. **The drawn seeds otherwise have no groups** below about 85 sites;
`RandomFaultsTest` in `results` has them. `scenarios/fan-in.yaml`, with 18 trios on 54 real nodes and a starved machine, had every window on time through pauses, kills, a cut and a tenfold surge. Its 1,040 checked answers were right.
