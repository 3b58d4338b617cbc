# Where the stages' microseconds go

The target was 1.5 µs a row for all stages and copies of the lab's 50 queries. **It is missed: they still take 2.3.** This is where the time is, for the next try.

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
