# Room made ahead, one key range at a time

## The problem

A zone's slices were all of one size, so any split moved all of the zone's state at once: 165 MiB and 16 new replicas, in [the runs that failed](scale.md#half-of-the-target). It came when
a forecast of the load said so, which was when CPU was shortest. One hot key range doubled every slice, and with them every trio's streams. A slice was split at a quarter of the heap, and paused at a half,
so a load that doubled left it nothing. The fixed limits played no part at all, and stopped a stage that had seemed cool. A trio wrote each frame whole, and then again for each number of slices.

## Options

| Option | Verdict |
| --- | --- |
| Spread every stage over its region's nodes from the start | Not built. A stream from each trio to each slice costs more than Lanternet's region stages do, which take 10 to 25 ms. The planner can't tell which stages will have many keys. |
| 64 fixed ranges, with any set of them on a node | Not built. A node's set would have to be one runner, one stream and one checkpoint, or pay 64 times for each. A set that changes by a range is a new partition anyway, since its frames differ. |
| **Slices of different sizes, each split or merged by itself** | Chosen |

A slice was already a range of a hash, named by its place among so many equal ones, and state was already [copied by range](key-ranges.md). So 1/2, 3/4 and 4/4 can serve together, and no stored format changed.

- **A slice keeps room for twice its load.** It is split above 100 ms a window, a sixth of the heap or 40% of a fixed limit. The forecast is gone: a load that rises by half every 30 s keeps every slice under 150 ms without it (`LivenessTest`).
- **Only its own keys move,** to eight new slices at most, and a region has one such split at a time. With 8 slices that is an eighth of the state and of the extra streams.
- **A split that gained nothing isn't repeated,** now also for size. A table that every slice holds whole used to be split until the nodes ran out.
- **A trio encodes only the ranges that are read.** A retained range can be divided further. One that spans several is computed again from the log, which only a merge needs, when there is little to do.

Two reactive rules stayed [at first](#one-rule-for-splits), against the plan. A slice that needs half a second a window, or has outgrown its heap, is still split at once. No room covers a tenfold surge, and without them it would never catch up.

## What went wrong on the way

- **Listing the slices that have replicas would have given wrong answers.** With equal slices, a consumer knew how many to wait for. A slice whose nodes have both been removed has no entry, and would
  have been passed over. `KeyRange.completed` fills such gaps in the same way on every node, and a property test guards it.
- Neighbours' peaks expire a second apart, so one pair merged first, and the new slice then needed five cool minutes of its own. It now takes over their peak.
- At the lower threshold, a stage of 1.2 s went to 16 slices in one step, and its 32 replicas took every node of the region. Hence eight.

## What it gained

`SliceSpeed`, the site stage of `anomalies` on 400,000 rows, in four ranges, as a multiple of the time for the whole frame. Three runs each on a busy machine:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 38dce010: whole, and again in parts | 1.43 | 1.29 | 1.46 |
| By range alone | 1.21 | 1.29 | 1.24 |

The floor is about 1.05, for the hash. The rest is a copy of the sorted rows, which an aggregate could skip by dividing its groups' numbers before it fetches them. Retained frames take half the room.

`scenarios/split-one-range.yaml` takes a stage from two slices to four on nine real nodes, and kills one meanwhile. Each range took 3.4 s, and the worst window 143 ms. The 30 answers that were checked equalled DuckDB's.

`scenarios/doubling.yaml`, cut down to two sites with six one-core nodes, doubles the load of 50 queries within a second. One run each, on cores that other work also used. Every window was on time, and 50 answers of each run were checked.

| Code | Million rows/s | Cores, before and after | Median and worst window of `q1` after it, ms |
| --- | --- | --- | --- |
| By range | 0.63 to 1.24 | 1.5, 2.6 | 609; 1,878 |
| By range | 0.90 to 1.78 | 1.8, 3.2 | 872; 1,747 |
| 38dce010 | 0.90 to 1.78 | 2.0, 3.6 | 967; 1,999 |

**These runs don't show a gain from the new rules.** Neither placer began a split or a move, and the old code held too, by a millisecond. We did not measure the six nodes' capacity. The scenario at its full twelve nodes, on a quiet machine, is still to be run.

## One rule for splits

The two reactive rules are gone, but not by deletion alone: a protected query that had outgrown its heap would have stayed paused. An overloaded slice is now only a hot one, and one that has given up is a full one with a heat of four.
They lost their own thresholds, their unlimited budget and their choice of nodes, and the placer no longer remembers its last urgent split. An overloaded slice is split after 10 s, where it took 5. Three things had to become general:

- A split whose old replicas have given up doesn't wait for its joiners, since they have nobody to catch up with.
- A slice may go to a node that would still be clearly less busy than the old one's, though it is over 65%.
- Twins that are equally slow are level with each other, and so looked as if they waited for input. One that works for half of the time doesn't count as waiting.

We also let hot slices split while many nodes stall, and `PacingTest` refused that. So **an overloaded slice now waits** for the end of such a spell, and for its trios to seal on time.

### The scenarios again

No checked answer was wrong in any run. All but the quiet runs were on a machine with a load of 50 to 130.

| Scenario | Outcome |
| --- | --- |
| `split`, `split-at-peak` | Held. The worst windows took 1,154 and 1,227 ms. |
| `surge` | Went on in 8 slices, with a worst window of 5.4 s. It expected 4 to 6, from when a slice could take a quarter of the heap, and now expects 8. |
| `large-state` | Held on a quiet machine, at 677 ms. On the busy one it failed at 2.6 s, before its split. |
| `merge` | Failed three times. We blamed its calm load, and that was indeed too high for today's threshold. But a merge also waited for a node under 65% busy, counting other programs. It now takes one that is no busier than the old slices'. At half the calm load a slice's state still peaked at 5.9 MB, where 5.6 merge, so it is now a fifth. The next run merged on time, **but still failed**: on a starved machine with no warm start, its split took 52 s and a window 4.3 s. |

`doubling` at its full twelve one-core nodes, on a machine that ran only two other clusters on other cores. The load went from 1.57 to 3.16 million rows/s. Two runs each:

| Code | Cores, before and after | Median window of `q1` after it, ms | Worst |
| --- | --- | --- | --- |
| 8a5bbcf3 | 4.0, 7.7; 3.8, 7.9 | 1,642; 1,572 | **2,655; 2,495** |
| 2ca7e378 | 3.0, 6.7; 3.5, 6.5 | 858; 816 | 1,481; **2,361** |

**So the target is not shown:** one window of the ten queries by prefix was late in one run. The worst came about 20 s after the doubling in all three runs that failed, and their logs were not kept.
Nor do we know that this load is 35% of capacity, since `doubling-ceiling.yaml` was stopped before its report. The two commits also differ in much else.

## The first plan for a bounded fan-in

[Another design](fan-in.md) was built.

A slice still subscribes to every trio of its region. With T trios, S slices, two senders and two replicas, an edge has 4 T S flows: 3,456 at 54 trios and 16 slices. A slice's node has 2 T of them, and a trio's member 2 S.

The next step is a tier of *combiners*: a stage with no history, whose zone is a group of about eight nearby trios and whose program is `Input, Merge`. Partial aggregates merge to the same bytes in any grouping, so it changes no result,
and can be added when a region passes 16 trios. A trio then has 2 streams for each sender, a combiner 16 in and 2 S out, and a slice 2 T / 8. That is 4 T + T S / 2 flows, or 648. The prices:

- One more hop, decoding, merging and encoding. By the region stage of the queries by prefix, which does just that, it costs about 70 ns a row for each replica, or a third more for that job.
- Sites share few keys when prefixes are many, so it saves few bytes.
- It needs a new scope in `Zones`, in suspensions and in a frame's coverage, and a version's trios must fix its groups.

Bundling a node pair's frames into one packet attacks the same cost with no hop. So first count, in the simulator at 390 and 1,000 nodes with sliced stages, what a slice's node still pays for each trio.

## The checks restored

- **`merge.yaml` has its 5,000 rows a second again.** It then failed: its two slices held 14.4 MB, which is 54% of the size at which a stage is split, and merged only below 40%. That margin suits CPU time, which swings. State must now be under two thirds. The next run merged, and its worst window took 108 ms.
- **`trios.yaml` demands 60 buckets again.** A new trio took the heaviest buckets, and so fewer than half. It now takes a cross-section, unless that misses its share of the load by a tenth. In the one run since, every step held and every answer was right. **But it failed,** with 94% on time: a probe fell silent 2 s after a killed node was back, and got `failover_grace`, as [before](moving-buckets.md#on-real-processes).
- **A slice that takes half a second a window is split whatever else is wrong,** to nodes that are no busier than its own. Only `LivenessTest` has shown that, for a late trio and busy nodes.

**`doubling.yaml` failed two more runs,** with eight of its fourteen cores shared and the machine's load at 30 to 75. In one, a window that closed after 980 ms took 2,023. In the other, `anomalies` was split 14 s after the doubling, with 236 MiB, and windows took up to 10 s from 3 s later on.
So on one-core nodes a split under load may still be the cause. We changed nothing for it.
