# One scan for all of a site's stages

With the lab's 50 queries, the site stages took 1.5 of a row's 4.1 µs. Each of six stages decoded every row, at two members, and three of them hashed and sorted the same prefixes.
One copy took about 500 ns a row. A loop written by hand for just those queries took 59 to 73, and 42 when it was run again beside these figures.
[Stage cost](stage-cost.md) had put sharing at 6 to 13%, and turned it down twice. It counted only the decoding and the hashing, and not the sort or the filters.

## What it gave

[`SiteSpeed`](../benchmarks/site-stage/README.md) runs both builds by turns on one thread, and gives CPU time from batches' bytes to frames. The machine's load was 100 to 170 on 32 cores throughout, so only ratios are firm.
The new figures include [the new coding of frames](frames.md).

| ns a row | a8312d63 | 3b933fe1 | Target |
| --- | --- | --- | --- |
| The lab's 50; 80,000 rows a window | 354, 380, 350 | 168, 171, 147 | 150: missed in two runs |
| 600,000 rows | 417, 461, 447 | 155, 172, 164 | 150: missed by 3 to 14% |
| 2 million rows | 482, 473, 474 | 151, 159, 151 | 150: missed by 1 to 6% |
| 7,000 rows | 323 | 184 | |
| Lanternet's three; 80,000 and 7,000 rows | 189; 209 | 107; 136 | |
| `fifty-drawn.sql` | 973 | 416 | Half: met |
| 50 drawn from three new seeds, each filter with its own constant | 1,333, 1,947, 1,634 | 596, 977, 951 | Half: 45, 50 and 58% |
| The same over seven columns, with other skews | 1,904, 2,000, 1,463 | 939, 833, 667 | Half: 49, 42 and 46% |
| 500 drawn from those seeds | 13,866, 10,852, 11,894 | 3,160, 2,385, 2,364 | Three times the 50: 5.3, 2.4 and 2.5 |
| `disjoint.sql`: ten filters, each with aggregates of its own | 331 | **344** | |
| The same, with each stage scanning alone | 306 | **405** | |
| The lab's 50, with each stage scanning alone | 274 | 264 | |

The 50 and the 500 ran at different moments. Against the old cost of 50, the 500 take 1.2 to 2.4 times as much. Their scan costs about what that of 50 does, and three quarters of their time is reading and encoding 11 to 13 MB of frames a window.

The last rows show that nearly all of the lab's gain is the sharing. Disjoint filters lose, probably because each expression is now computed for every row, where it was for a tenth, and a row is looked up twice.

**The limit went from 200 queries to 500.** [The growth benchmark](../benchmarks/growth/README.md) ran 51 simulated nodes at Lanternet's load for each node, with the lab's queries, once each. No window was late.

| CPU, ms/s | 50 queries | 500 |
| --- | --- | --- |
| The median node | 15.7 | 28.8 |
| The busiest | 39 | 92 |
| The placer's | 14 | **91** |

A script still has at most 200 statements, which bounds planning, so those runs lifted that limit. A run of 500 on 36 real nodes says nothing: other work left them six cores, they stood still for seconds, and no window arrived. It was not repeated.

## The design

A stage that only filters and aggregates is a list of *uses*. Each comes apart into *measures*, such as the sum of `rtt_us`, each under a condition.

- **A site and its region are constants.** So `GROUP BY region, prefix` and `GROUP BY prefix` have one table, `COUNT(DISTINCT region)` is a count, and a filter on another region costs nothing. `SUM(CASE WHEN c THEN 1 ELSE 0 END)` is a count too.
- **A row is added once, however many conditions it meets.** Comparisons with constants cut a number's line into ranges, and any other test is a number with one cut. Rows that meet the same conditions are a *cell*, and a *cube* has an entry for each group and cell.
  The conditions are evaluated only for the first row of each combination of ranges. So nothing reasons about what `AND`, `NOT` or null mean, and the ordinary evaluator can't disagree with it.
- **Up to three conditions get a cube each,** indexed by group. That spares the lab's prefixes a second look-up.
- **Each stage reads its own rows** from the sorted tables, on its own worker and memory account.

| Option | Why not |
| --- | --- |
| Sort the rows, in place of hashing them | By hand it wins, 42 ns to 54. But its work comes at the seal, where a table can be [filled early](early-work.md). Not built. |
| One cell for all conditions of the scan | Five columns with a dozen cuts each have half a million, and nearly every row would be the first of its cell. A cube now has at most 4,096 combinations. Not built. |
| Wider families | They put all heavy queries under one limit and one placement, and can't join plans with other stages, such as `anomalies`. |
| A cache that stages find by themselves | Each would have to prove that it holds just its batches, and a protected stage could wait for a lock. |

**Limits had to change their measure.** A stage's 128 MiB can't count a table that others fill, or two members would stop it at different windows. It now counts the rows that the stage reads. The scan itself stops early only on a lower bound of that.
An exact sum counts as one entry for each group, where it counted each place that it had ever touched.

## Who shares

Stages of one stream and priority that have been asked for in the last eight windows. Members need not agree, since no frame depends on it.

- They take live windows together. If each began the next when it could, they would stop sharing just when the node is behind.
- One that keeps the others waiting for 300 ms or more stands apart for 8 s, and twice as long each time. So do all, if their scan fails or is evicted. Alone, only the one at fault stops.
- Java functions and costly text functions never share. They must not hold others up, nor see rows that their own filter drops.
- The scan's CPU is charged to its stages in equal parts. So a stage with costly arithmetic slows the others of its priority, and its load is not traced to it.

Each job still picks its own two members, so all three members scan, each for about two thirds of the stages. The same two for all would save a third of the scans, and leave one member idle. That was not tried.

## Each change

Each pair ran by turns, once, at 80,000 rows unless it says otherwise. A build differed from itself by up to 8%.

| Change | The lab's 50 | 50 drawn | Seven columns | |
| --- | --- | --- | --- | --- |
| The shared scan. These ran minutes apart, and its first short run gave 370. | 578 to 216 | 2,490 to 1,135 | 1,786 to 1,282 | Kept |
| Small keys are their own slots; a look-up's misses are listed in a second loop | 204 to 198 | 1,153 to 1,072 | 1,350 to 1,279 | Kept |
| Exact sums in plain arrays, with a tally only for odd places | | 1,072 to 977 | 1,279 to 1,121 | Kept |
| A group's sums in one cache line | 197 to 199; at 2 million rows **160 to 133** | 977 to 965 | 1,121 to 1,214 | Kept |
| A tally counts rows in a plain loop; a short text is decoded once | | 980 to 927 | 1,258 to 1,157 | Kept |
| A text is compared with a constant by its hash; digits are gathered before they are listed | | | 1,248 to 1,025 | Kept |
| Keys of several words are looked up in passes | Two such queries' scan: 202 to 169 | | | Kept |
| A table's texts are ranked once for its sort | Their sort: 222 to 119 | | | Kept |
| A key's bits and its row's number are sorted as one word | 194 to 191 | | | `packed-sort.patch` |
| Sum, least and greatest in one loop | 179 to 176 | | | `fused-accumulators.patch` |
| The column of sources in a young array, to spare the collector's fence | 177 to 179 | | | Dropped |

Sums side by side had been tried before, and gained nothing. Those tables fitted the cache.

## The roofline

The target of twice the hand-written loop is **missed: this takes 2.2 to 4 times as long.** At 80,000 rows, by a profile:

| Work | Share |
| --- | --- |
| Encoding | 20% |
| Adding to sums, extremes and tallies | 19% |
| Sorting the keys, and gathering the states in that order | 17% |
| Decoding | 11% |
| Each stage's copy of its rows | 7% |
| Looking up prefixes | 8% |
| Expressions | 6% |
| Ranges, cells, selections and the rest | 12% |

We took it for a matter of passes, and the last three changes removed some, to no effect. The likelier cause is memory: the tables, their sorted copy and the batches take an estimated 10 MB, three times what the loop's do, and a core has 1 MiB of its own.
There were no hardware counters to prove that. The loop also keeps 32-bit states, checks no overflow, and encodes one frame where the stages must make three by prefix. Narrower states, and one frame for all jobs, would be the next steps.

## How it is checked

`SharedScanTest` draws up to 40 aggregates over every type, with tests of every kind against constants of other types and at the ends of their ranges. Each stage's frame must have the bytes that a plain table of its own gives:
with other stages or without, midway through a window, after shares have been merged, and from several threads at once. A quarter of them are also compared with the reference, which works a row at a time. 1,900 further seeds found nothing.
The simulator's clusters share their scans, and its planted bug leaves the last window's rows in one.

`OverloadTest` found one fault. A scan skipped empty windows, so it kept its tables after its stream fell silent, and they took half of a tiny heap from a protected slice that was catching up. It now gives them up.
That slice was never split again while it didn't fit, which was not looked into.
