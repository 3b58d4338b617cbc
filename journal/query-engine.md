# The query engine

Every replica must make the same bytes for a window, whatever order its input came in. Those bytes cross oceans, within
20 Mbit/s for Lanternet's three queries. And 180 cold JVMs share one machine, so starting counts as much as running.

All figures are from a 32-thread AMD EPYC that other work kept at a load of 15 to 160. The same build varied by a factor
of two between runs, so only large differences mean anything. `experiments/engine-speed` checks every window it times.

## Shared loops, not generated code

`experiments/generated-loops` runs Lanternet's filter and score both ways, in fresh JVMs sized as a node is. Three runs each:

| | Janino, one fused loop | Interpreter over 1,024-row lanes |
| --- | --- | --- |
| 3 queries: CPU to the first window | 830–1,120 ms | 120–150 ms |
| 3 queries: CPU for 300 windows of one site | 1,340–1,670 ms | 700–760 ms |
| 3 queries: warm, a row | 11–12 ns | 20–23 ns |
| 3 queries: metaspace | 4.8 MiB | 0.4 MiB |
| 50 queries: CPU to the first window | 2,810–3,290 ms | 310–640 ms |
| 50 queries: CPU for 300 windows | 9,270–10,130 ms | 6,010–7,270 ms |
| 50 queries: warm, a row | 11–12 ns | 47–63 ns |

Generated code is faster once warm, but a site with 7,000 rows a second would need about an hour to earn back its start,
and a replica that takes over in a fault pays that start against the deadline. Expressions were also a small share of
the profile, beside hashing and decoding. The interpreter stays, and workers don't load Janino. Its bad warm figure at
50 queries looked like intermediate lanes leaving the cache, so steps now reuse lanes; the table is from before that.

## One representation

Every type is lanes of longs (a prefix is three, and nulls one more), or text. So one hash table, one radix sort and one
codec serve every query. A key is packed into the bits that have been seen to vary: a constant region takes none, and
mixed /24s and /48s take 54, so Lanternet's keys are one word without the engine knowing them.

## Exactness

- An integer sum is a low word and a count of wraps, so overflow is judged once, on the total.
- Distinct counts and percentiles are weights per value. Sums of doubles and of squares use the same table, keyed by the
  place of a 27-bit digit that never carries. All of them subtract exactly, so a sliding window costs only what enters
  and leaves. Minimum and maximum can't, and merge all their windows again each second (31 ms at worst for 30 windows
  over 120,000 prefixes).
- `COUNT(x)` travels as rows and nulls, because a lane of zeros takes no room.
- Limits must not depend on order either, or one replica would stop and its twin go on. The first version had two that
  did, both measured on a chunk, and one was missing (a sliding percentile's values). Reading the code found them, not a test.

## Frames

Sorted rows, in blocks. A lane is constant, sparse, offsets or steps, and its numbers are a Huffman code for their length
followed by their bits. Plain bit-packing was not built: gaps between prefixes are either tiny or huge, and one width for a
block would charge the huge one to all. The five regions' partials of `worst_prefixes` are 441 kB a window, or 3.5 Mbit/s
a copy. Sorting and coding are wasted in one process, so `braid run` packs whole bytes, unsorted: 7.5 against 5.6 million
rows per CPU-second when first measured.

## Speed

These are the first release's figures. [The cost of a row](cost.md) has later ones, and what the stages take in a real cluster.

Millions of rows per CPU-second of the whole process, for `anomalies` on the peers' data, unreplicated. The first round
includes compiling; the others are every later round of one run.

| | First round | Later rounds |
| --- | --- | --- |
| 5 site stages, batches of 25 | 3.4 | 10.9, 14.0, 17.5, 18.2, 10.8, 12.5, 14.6 |
| 5 site stages, batches of 1,000 | 3.3 | 7.8, 12.7, 16.3, 21.6, 19.0, 17.0, 18.8 |
| 60 site stages, batches of 25 | 3.3 | 10.3, 11.8, 10.0, 14.0, 13.6, 12.1, 16.3 |
| 5 site stages, ten times the keys and rows, 10 windows | 5.2 | 11.6, 12.1, 13.6, 13.8 |

The target is 15, which the better rounds meet and the median with small batches misses. The peers' hand-written loop
gave 22 to 37 on the same machine. Time per row in the region stage is the same at ten times the keys (28 against 29 ns).

The first guess was that the cost lay in arithmetic. It lay in waiting for memory. Probing the hash table in passes with
no branch, skipping counts that are mostly zero and clearing tables just before use gave about 8% together, which is
within the noise. Reading ahead through small batches, with the reuse of lanes, took the site stage from 36 to 25 ns a
row, with both builds sharing one core.

With a cluster's frames, 60 sites and 120,000 prefixes, `anomalies` runs at 4 to 5, and at 3.6 with only the first-tier
compiler. So nodes lose little by holding the second tier back. A region's stage holds 12.5 MB, its snapshot is 2.7 MB, and
it finishes within 2 to 5 ms of its last input when warm. In a cold JVM the first site window costs about 160 ms, of which
80 are Jackson reading the program; making runners before they are needed takes most of that out of a failover.

## The roofline, and a second try

The target became 25 million rows per CPU-second, or 40 ns a row. On a quiet machine c73b1ab does 15 to 16 in warm rounds, with single rounds down to 8.
A plain loop for this one query does 29, with no stages and no frames, so the target asks a general engine to come within 15% of that.

On the peers' data a row brings 0.19 groups, and each group is framed, merged, probed, added to the baseline and later subtracted. From a profile of 58 ns:

| Work | ns a row | Its floor |
| --- | --- | --- |
| 1.5 table look-ups | 12 | About 4, if the tables stayed in the core's own cache. Five regions' baselines are 30 MB. |
| Packing frames and history | 7.5 | 1, at memory's speed |
| Expressions | 6 | 1.5, in one fused loop |
| Decoding batches of 25 | 6 | 3: two cache misses a batch |
| Scattered sums, and gathers | 7 | 3 |
| Clearing tables | 2 | 1 |
| The rest, no part of it above 1.5 | 17 | |

The floors are estimates. They add up to about 30 ns with the rest untouched, so 40 needs most of them at once. Generated loops could win only the third row,
8% of the whole, at the cost in starting that the first table shows. So they were not built again.

`Versus`, two builds by turns in one JVM. The first two rows are one run each on a busy machine, where a build differs from itself by 3%.

| Change | Site stage, ns a row | Region stage | |
| --- | --- | --- | --- |
| Filters compute only whether they are true, and not whether they are null | 37.1 to 34.1 | No change | Kept |
| A window enters the baseline from its table, not through a packed copy | No change | No change | Kept, since it allocates less |
| A baseline's tables are read in order before they are probed | No change | 29.3 to 26.5; 31.0 to 28.8; 28.5 to 24.4 | Kept |
| Hashing, probing and comparing in one loop | 25.6 to 29.2; 29.3 to 32.2; 27.0 to 28.9 | 27.9 to 30.5; 31.6 to 35.6; 29.1 to 31.9 | `fused-probe.patch` |
| The same with the Vector API's gathers | 25.6 to 50.9; 30.1 to 55.3; 26.5 to 51.3 | 27.7 to 39.3; 32.3 to 44.0; 28.4 to 40.7 | `vector-api-probe.patch` |

Reading ahead showed no gain on the busy machine, and was nearly dropped. Fusing lost, as separate short loops let more cache misses overlap. We did not find out
why the Vector API doubled the site stage. It would also have to be interpreted on a cold node. The plain loops that matter are vectorised by the compiler already.

**The target is missed:** the two stages take 51 to 59 ns, or 17 to 20 million rows a second of their own thread, before the collector and the compilers.

## A third try, on whole sets of queries

`Versus` now also takes a script, runs its families fused, and still fails if a frame differs. Each figure is one alternating run on a machine with a load of 50 to 150, where every time is about twice the quiet one and a build
differs from itself by 3%. So only the ratios count.

| Change, in order | The lab's fifty, ns a row | The drawn fifty | `anomalies` alone | |
| --- | --- | --- | --- | --- |
| A tally lists its values only if they are read, and sorts them once for all groups; a ranking looks its winners up; extremes need one array; unsorted groups leave by ranges | 1,217 to 1,095 | 4,806 to 3,407 | | Kept |
| Huffman codes from one sorted list; a branch for a lane's least value; a standard deviation's root in doubles, with the exact path near a tie | 968 to 939 | | Both rows: 101 to 101 | Kept |
| Spare bits of a slot hold more of the hash | 1,119 to 1,037 | | 95 to 96; with a cluster's frames 142 to 148 | Kept |
| Slots of 8 bytes that make reading the key needless | | | 110 to 112; with a cluster's frames 199 to 196 | `hash-in-slot.patch` |
| Scanning 300 rows at a time, to stay in the first-level cache | | | 109 to 109 | Dropped |
| One table for all five site stages, so that it stays in the cache | | | 100 to 94; 107 to 104 | Not built: a real node's stages have different shapes |

The first two rows bundle several changes, which were not timed one by one. In the drawn fifty, `COUNT(DISTINCT site)` over sliding windows had been 36% of everything: it walked, copied and sorted every group's values each second, only to count them.
All three kept rows together, against the build before them: the lab's fifty 1,067 to 941, and the drawn fifty 3,972 to 2,823 and 3,672 to 2,321. Nearly all of that is above the sites, whose share fell by 4% in the
first set, and rose by 8% and by nothing in the second. Sharing now takes the drawn fifty from 3,101 to 2,772, which is still only 11%, and ten queries with nothing in common from 672 to 631.
A cold JVM's first window, four runs each before the last kept row: the site stage took 938 to 1,363 ns a row before and 947 to 1,157 after.

Single loops over 1,024 rows in the cache, at best: hashing 0.12 ns a row, reading a slot 0.38, comparing the key and listing misses 1.24, a comparison of two lanes 0.12, a masked sum 0.08. `Math.min` over longs takes 0.91, as it is not
vectorised, and a branch 0.34. So a look-up's floor is 2 ns, and in the engine it takes over twice that, because each table has left the cache since its last window. A fused loop would save passes of 0.1 ns each, which is why generated code has little to win.
We suspected the nodes' tight limits on inlining too; with them the profile is the same.

**`anomalies` alone is no faster, and its target of 25 million stays missed.** Its profile is flat: nothing but the table look-ups is above 4%.
