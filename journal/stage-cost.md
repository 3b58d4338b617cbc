# Where the stages' microseconds go

The target was 1.5 µs a row for all stages and copies of the lab's 50 queries. **It is missed: they take [1.9 to 2.3](#a-tenth-from-the-inner-loops).** This is where the time is, for the next try.

## Alone and in a cluster

One copy of each stage on one thread (`SharedSpeed`, 2 million prefixes, 17 sites), in ns a row. A second run took 551 in all.

| Job | Site | Region | Global |
| --- | --- | --- | --- |
| Ten queries by prefix | 88 | 72 | 51 |
| `anomalies` | 43 | 61 | |
| `worst_prefixes` | 65 | 22 | 1 |
| 38 queries by region or site | 81 | 5 | |
| All: 489 | 277 | 160 | 52 |

So two copies need 1.0 to 1.1 µs when they run back to back. `profile.py` on nine real nodes at 84,000 rows/s, one run each, on a machine whose other work kept its load at 25 to 95:

| ns a row | 50 queries, after 45 s | After 70 s, with the heap touched beforehand | Lanternet's three, after 80 s |
| --- | --- | --- | --- |
| Query threads | 2,339 | 2,319 | 1,139 |
| In optimised code | 1,471 | 1,797 | 845 |
| In stubs, such as those that copy arrays, and the interpreter | 235 | 224 | 127 |
| In code that is not yet optimised | 157 | 141 | 67 |
| In the kernel | 372, of which 294 touch new pages | 84 | 44 |
| The loop, for comparison | 6,792 | 4,500 | 3,410 |

I guessed that the gap was cold code, since each stage runs once a second. It isn't: unoptimised code is 6 to 7%. The same optimised loops take 1.5 to 1.8 times as long as alone. Each finds its tables out of the cache, and shares
a core with others; we had no hardware counters to tell the two apart, and no quiet machine.

## The roofline

No method is over 8% of the engine. By kind, in ns a row for one copy, from a profile of the run alone, with estimated floors:

| Work | Now | Floor | What the floor needs |
| --- | --- | --- | --- |
| Coding frames | 110 | 50 | Fixed widths for lanes such as round trips, where the Huffman code saves under a bit |
| Accumulators and expressions | 120 | 60 | One loop for a condition and its sums; no tally for a site's constant region |
| Hash tables | 75 | 30 | One table by prefix at a site, in place of three; merging sorted frames without one |
| Decoding batches | 40 | 8 | One scan in place of six |
| Sorting and gathering | 45 | 20 | One sort by prefix |
| The rest | 100 | 70 | |

That is 240 against 490, so 1.5 µs is within reach, but no single loop gives over 2% of it. Three things were weighed and not built:

- **Fusing the site stages that a member runs,** with their frames unchanged. It gives the first, shared part of the last three floors, about 90 ns. But they differ in priority, memory account and failure, and a member
  runs only two thirds of them. This is the next step, as it also helps Lanternet's three, which scan each row four times.
- **Cheaper lanes.** Frames are stored, and twins compare their bytes, so a new coding must be tied to a query's version.
- **Leaving frames unsorted.** A site's order could be made the same at both members without a sort, which saves about 15 ns a group. It adds about 3 bytes to each, and sending those four times costs more.

A sliced site stage did get cheaper, as it [encodes each range once](room-ahead.md#what-it-gained). None was sliced in these runs.

## A tenth from the inner loops

A fresh profile put decoding and filtering at 12% of the engine, and a member runs only four of the six scans, so sharing them is worth about 6%. One table by prefix for three jobs is worth about 13%, but only if the same two members
run all three while the third rests, which lowers the busiest site's limit. So site stages are **still not fused**. These changes keep every frame's bytes. Each was timed against the one before by `Versus`, once:

| Change | All stages |
| --- | --- |
| A branch for a new key in the hash table. The branchless loop made each key's number wait for the slot of the one before. | -6% |
| Coding a lane visits only the lengths that occur, and short numbers have their own loop | -4% |
| Tallies with one text or one value a group, and distinct counts without boxing | -1% |
| One vector pass for the extreme of a single group, for a lane's descents, and over zero counts | -5% |
| Decoding two numbers to a read (`two-to-a-read.patch`) | +1%: dropped |

Together they gave less than their sum: 9, 12 and 10% in three runs, 8% for 50 drawn queries, and 6% for `anomalies` alone on few or many prefixes.
Two guesses were wrong: the node's limits on inlining cost these loops 0 to 7%, and unrolling the scattered sums by hand made them slower.

`benchmarks/shared-stages/workers.py` on nine real nodes, beside two other clusters, gave 2,536 and 2,362 ns a row at 8a5bbcf3, and 2,266, 1,875 and 2,184 at 2ca7e378. A third run of the old code gave 956, probably because the script
then lost the time of threads that had ended; the 1,875 may be too low for the same reason. `profile.py` once gave 1,712 for the old loops, so what shares the caches matters more than all of these changes.
