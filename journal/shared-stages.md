# Shared stages

Fifty queries cost 8.6 µs a row in their stages, against 1.6 for three, and sent 124 Mbit/s between regions at 480,000 rows/s.
Each scanned every row, hashed its own keys and sent its own key column. Yet the lab's fifty are four groupings with
different aggregates. The targets were 2 µs, 30 Mbit/s, and few packets from idle nodes, with no result changed by a byte.

## What it gave

`benchmarks/shared-stages/measure.py`: 51 nodes on one quiet 32-core machine, 2 million prefixes, 480,000 rows/s and probes coming and going.
The two builds ran alternately. The stages' CPU is sampled inside the nodes for 15 s, and counts every copy. All 600 compared answers equalled DuckDB's.

| | f953a8a, unshared | Shared | Target |
| --- | --- | --- | --- |
| All stages, µs a row | 9.50, 9.62, 10.15 | 2.06, 2.25, 2.42 | 2: missed narrowly |
| Site stages alone | 6.45, 6.83, 7.05 | 1.19, 1.28, 1.29 | |
| All nodes, cores | 16.7, 15.6, 14.4 | 7.3, 7.4, 8.2 | |
| Between regions, Mbit/s | 140, 127, 125 | 28.5, 28.4, 29.2 | 30: met |
| Packets a second from the median node | 2,014, 2,082, 1,913 | 375, 359, 403 | |
| The same from the idlest | 614, 497, 599 | 126, 122, 138 | |
| The worst query's windows on time | 0%, 9%, 11% | 100% | |

The unshared nodes were falling behind, which adds to their figures. The target for packets is twice those of three queries, and that run was not made.

`SharedSpeed` in `experiments/engine-speed` runs one copy of each stage on one thread, alone and shared by turns, and compares every frame.
Three runs on the quiet machine, 17 sites:

| Queries, with Lanternet's three | Alone, ns a row | Shared | kB a window from regions |
| --- | --- | --- | --- |
| The lab's 47 | 2,103, 2,298, 2,154 | 558, 628, 581 | 6,481 to 1,252 |
| 47 drawn at random from 8 keys, 9 filters and 3 windows | 3,371, 3,364, 3,424 | 3,118, 3,070, 3,173 | 2,642 to 2,609 |
| 10 with disjoint filters, so nothing but the scan to share | 717, 790, 749 | 627, 709, 669 | 2,055 to 2,057 |

**Queries that were not tuned to gain only 8%.** They seldom have both keys and filter in common, and half of their time is in global stages,
which were not profiled. Counting all keys with few values as one family, later, left that at 8%.

These runs are from before [ranking first](rank-first.md). That gave `worst_prefixes` other stages, so it left its family. On a busy machine the shared fifty then
took 908 ns a row, of which 181 were that query, and sent as much as before. So the cluster's figure is now likely to be a quarter higher; it was not measured again.

## Where sharing is decided

| Option | Why not |
| --- | --- |
| Each node fuses the site stages that it happens to run, and frames stay as they are | It needs no catalog, but saves no byte, packet or later stage. Those were 38% of the CPU. |
| Stages named by a hash of their content, whose columns the catalog fixes for each window | Every change of a query becomes an agreement on a window with all its siblings, and a hold on one holds them all. |
| One job down to the final stage, which the consoles take apart | The fewest packets. But a hold is enforced at every stage, so that a paused node can't pass the end of a version. A job that goes on for its other members would feed such a node's own final replica. |
| Replicas that mirror a leader's | Twins at different catalog versions would compute different frames under one name, which stops a query. |
| **A job that serves its members' own streams** | Chosen |

None of the losers was built. The winner rests on one fact: a query's frame is the same bytes however it was computed. So the last shared stage writes a
section for each member, with exactly the bytes of that member's own stage, and its nodes offer each section under the member's stream name, up to the
member's own limit. The consumer can't tell. Holds, cuts and ceilings needed no change, and membership became placement.
A job is an ordinary query to the rest of the system, so it is repaired, split and paused by the same code.

The price is a final stage for each query, with its packets, and twice a family's work while a new job runs beside the old one.

**A limit at the last shared stage alone was not enough.** The table above rejects one option for this very reason, and the winner had the same fault one stage earlier.
After 290 clean seeds, a search of small clusters found it (seed 100477, two sites). A suspended site missed its members' planned end. The cut healed, and its
replicas got the job's site frames before they got the catalog, so its consoles showed a window that the others had without it. Unshared, the other site's own stage would have stopped at the limit.
Ending the whole job with any member would make the rest late. So a subscriber to a job's stream now shows a digest of the members' limits, and with another digest than
the sender's it gets only the windows below all of them. The cost is a new subscription whenever a member is held or ends.

## What is fused

Equal operators run once. Aggregates of a scan by the same keys become one relation, which stays whole through merges, frames and sliding windows. `Narrow` cuts out
a query's columns where it first needs its own, and a count tells which keys it has. A query that began later has its windows and lagged inputs masked, so it
keeps a baseline of its own. Sharing that too would give other bytes when its first windows are computed again.

**Turning every query's filter into a filter on its aggregates was wrong.** That was the design, and it was built first. Ten queries with disjoint
filters over many keys took 940 ns a row shared and 292 alone, and sent 35% more: each paid in all its columns for all the others' keys. With no
statistics, the planner now does so only where the keys are known to be few. Otherwise different filters get different tables behind one scan.

| Change, in order | The lab's fifty, on a busy machine | kB from regions |
| --- | --- | --- |
| Fusing, with masks in place of `CASE`, and plain sums for a single group | 3.7 times less CPU than alone | 6,487 to 1,918 |
| A lane sent as its difference from an earlier one; tallies of few values kept in columns | 4.0 times | 1,253 |

The second row has two changes. The bytes are all the first one's: most keys have one row, whose sum, least and greatest are equal. The CPU gain of the second was not timed by itself.

Families could be wider, since the fuser takes any plans with the same stages. Then all heavy queries would land in one task and under one limit
on size, to save a scan of 15 ns each. So different keys share only if they are few.

## How it was checked

`SharedPlanTest` compares every section with the unshared frame, whole and in three slices, with staggered first windows, and a third of the queries with DuckDB.
A longer search of 108 sets of six and 1,080 other random queries found nothing. The simulator's clusters have two families from the start, and its operator makes more.
Of 290 seeds, none failed on results; three failed on a late source at ingest.

## Jobs, as built

A family of queries runs as one job, which is placed, repaired, split and paused like any query, and has a name such as
`shared-12` in logs and warnings. Each member keeps only its final stage. The job's last frames have a section for each member, with the bytes that the
member's own stage would send, and its nodes offer that section as the member's stream. So members can switch to another job at any moment, and need not
agree on when. A job goes on past the end of a member, but gives those frames only to nodes that know of that end.
If a job fails, its members get stages of their own again, and are late while those start and replay their history.

## What a family shares

Queries share their work without being asked to. Those that read the same sites, group by the same keys, have the same stages and have the
same priority are a *family*. Keys that take few values at a site, such as `source`, `site`, `region`, an address's family or a boolean, all count as the same.
A cluster runs each family as one *shared job*. Only the final stages stay each query's own.

| These queries of a family | Share |
| --- | --- |
| All | One scan of the rows, the conditions that they all have, and one frame from each site and region |
| With the same keys and `WHERE` | One table of keys, one key column on the wire, and every sum, count or extreme that they have in common |
| With the same keys and any `WHERE`, if the keys take few values | The same |
| With the same window, if they were created together | The past seconds that it keeps |

So a view with the common filter, and `FILTER (WHERE …)` for what differs, shares the most. Queries with assorted keys and filters save very little,
and different families each scan the rows again. A query that uses `LATEST`, `LAG`, `SESSION`, `ASOF JOIN` or a Java function runs alone.

Sharing never changes a result. A new query first runs alone. Once it keeps up, a new job for its whole family starts beside the old one, and takes
over when it is on time, which takes as long as the family's longest window. The same happens after a query is dropped or replaced.
Queries from one script share from their first window.

The members of a job do wait for each other's work in each window, and are paused or split together. If the job passes a limit that no split
cures, its members go back to stages of their own, and only the one at fault stops. To keep a query apart from the others, give it another priority.

`bin/braid query explain` names the queries that one shares with, and the tables, columns and windows that it adds to their work.
