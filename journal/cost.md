# The cost of a row

The targets are 270,000 measurements per CPU-second in JSON batches of 25, a million in batches of 1,000 and 3 million in
binary, for `anomalies` on a trio with two replicas that syncs every batch. 1efb5bc missed all three.

## Where it stands

`experiments/cost/formats` on an otherwise idle virtual machine with 32 AMD EPYC cores, the two commits alternately. The three formats ran at
once and shared a disk. Both commits had the same lab and a fixed heap of 2 GiB, so 1efb5bc looks better than in its own figures.
Thousands of rows per CPU-second at the last step before saturation; in every run that step's 8 windows equalled DuckDB's.

| Input | 1efb5bc | At, rows/s | c984057 | At, rows/s | Target |
| --- | --- | --- | --- | --- | --- |
| JSON, 25 rows | 243, 231, 228 | 630,000 | 274, 277, 299 | 819,000 | 270: met, narrowly |
| JSON, 1,000 rows | 866, 867, 904 | 5.5 million | 1,207, 1,426, 1,370 | 5.5, 9.2 and 5.5 million | 1,000: met |
| Binary | 1,880, 1,901, 1,853 | 6.4 million | 1,837, 1,894, 2,089 | 6.4 million | 3,000: missed |

**The binary path gained nothing that these runs can show.** We did not find out what saturates it at 8.3 million rows/s; the shared disk may be.
Small batches meet their target only at the last step: at 630,000 rows/s they gave 246 to 265. Past saturation, with 30 s to drain,
1efb5bc once left batches without receipts and windows undelivered. c984057 didn't.

The peers and the engine ran on that machine just before, **all at once**, which slowed them: the same peers did better when they were first measured.

| Program | Million rows per CPU-second |
| --- | --- |
| Kafka, three copies, no sync: 25 rows; 1,000 rows | 0.111 to 0.114; 0.52 |
| Kafka with sync: 25 rows; 1,000 rows | 0.029 to 0.031, reaching only 43,000 to 66,000 rows/s; 0.29 to 0.32 |
| Flink: binary; JSON | 8.3, once; 2.5 and 2.8 |
| Jet's Pipeline API: binary; JSON | 1.5 to 1.6; 1.1 |
| Jet's Core API | Our time limit ended the run before it. Earlier, on a like machine: 18.3; 3.7 |
| The engine, unreplicated, batches of 25, warm rounds: 1efb5bc; c984057 | 8.5 to 11.8 in three runs; 9.1 to 13.0 in two |
| The same in batches of 1,000; with ten times the keys and rows | 10.2 to 12.2; 11.5 to 12.9, one run each |
| The engine with a cluster's frames and 60 sites: 1efb5bc; c984057 | 3.9 to 5.5; 5.0 to 5.9, two runs each |

So the engine misses its 15 million, and its gain is within the noise. Kafka without sync plus Jet's earlier 3.7 comes to 110,000 and 450,000,
which Braid exceeds 2.5 and 2.7 times in its worst runs.

In the same crowded spell, one run each, nanoseconds a row for 1efb5bc and c984057:

| Rows in a batch | 1 | 25 | 1,000 | 100,000 |
| --- | --- | --- | --- | --- |
| Parsing JSON, with the digest | 2,044; 1,330 | 630; 312 | 451; 195 | 484; 332 |
| Checking binary | 410; 363 | 108; 71 | 22; 22 | 27; 22 |
| Export, which was not changed | 4,304; 5,622 | 447; 766 | 473; 447 | 2,092; 1,925 |

Exporting huge batches is the odd figure. On another machine it took 220 ns, like the others, and we did not look into the difference.

## Where the time went

`perf` on the three nodes of 1efb5bc, on a machine with a load average of about 100. Shares of all their CPU:

| | JSON of 25, 300,000 rows/s | JSON of 1,000, 1.5 million | Binary, 3 million |
| --- | --- | --- | --- |
| Parsing and checking | 9% | 29% | 5% |
| The engine, both replicas | 4% | 8% or more | 22% |
| The collector | 18% | 9% | 10% |
| Sync threads | 8% | 8% | 10% |
| The rest of the loop: HTTP, copies, encryption, the log | 59% | 36% | 51% |

The guess was that the engine and the copying of a row's bytes would lead. Copies in the heap were about 5% of the binary path. Its
loop pays for datagrams: a batch of 13 kB is ten of them to each of two peers, and each is built, encrypted, sent, received,
decrypted and acknowledged. Encryption alone was 9%. No single method stood out, so only fewer datagrams would change much.

## What was changed

**JSON.** A cursor reads the common spelling straight from the bytes, eight at a time: ASCII without escapes, numbers without
exponents, known fields. At anything else, a bad row too, the whole body goes to Jackson, so only one parser says what is wrong.
A property test damages bodies and requires the same batch and the same rejections from both. In batches of 1,000, with the digest,
a row went from 231–309 ns to 116–131 under a node's JVM options, side by side. Joining the comma to the next name, and
skipping white space only when it is there, made no difference that showed through the noise.

**A limit that wasn't CPU.** The first full ramp collapsed at 5 million binary rows a second with each node at one core of two.
Peers called each other silent, and sources got 503. Inside a site the overlay's window was a fixed 256 KB. With a round trip through two
resting loops of about 12 ms, which is an estimate, that is the 20 MB/s that each link carried. On a busier machine it collapsed at
2.5 million, while two trios beside it with a window of 2 MB held (they had other heap options too). The window now grows with
use to 2 MB, and any loss takes it back, since a full socket shows no queue first. On the idle machine the old window carried
6.4 million rows a second, so the change matters only where the loops are slow.

**The heap.** With `-Xmx1500m`, G1 kept the heap at 1.7 times what was live and marked without pause. Side by side, one run each:

| JSON of 25, 300,000 rows/s | The collector's share | Rows per CPU-second | Heap |
| --- | --- | --- | --- |
| As it was | 19% | 157,000 | 311 MB |
| `GCTimeRatio=50`, regions of 4 MB | 2.5% | 191,000 | 1,076 MB |
| Parallel, from 1 GB | 5% | 191,000 | 1 GB or more |

A node under 400 MiB can't have those options, so the defaults stayed, and the benchmark now gives a fixed heap, as the peers' do.

Before that we tried the benchmark with no heap options at all, and found a fault. The heap was touched whenever it grew, inside a
collection, at about 2 ms a MiB on this virtual machine. G1 counted that as its own cost and grew the heap again. A node stood still
for 1.2, 2.7 and then 4.8 s, and in another run one reached 3.6 GB. The launcher now asks for touching only with an `-Xmx` under 1000m.
Side by side at 1.2 million rows/s, the longest pause was 348 ms with touching, 106 without, and 53 with a fixed heap of 2 GB. The three
cost the same, within 3%.

**The engine.** It was already a flat profile. `Versus` in [experiments/engine-speed](../experiments/engine-speed/README.md)
alternates two builds in one JVM, and checks that every frame keeps its bytes. Nanoseconds a row, on the busy machine:

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| Decoding addresses with no branch on their family | Site, IPv4 alone | 36 | 41: worse, as that branch had been predictable |
| The same with an IPv4 loop first; unread columns skipped; leaner sorting, coding and inserting | Site; region | 78; 81 | 67; 75 |
| A group's sums side by side in memory | Site; region | 66; 75 | 70; 75: dropped |
| A filter copies runs of rows; constant prefix lengths need no table | Site, batches of 1,000 | 48 | 45 |
| A bit table that rules out most of a prefix join's look-ups | Region, longest match | 240 | 163 |
| A ranking drops rows on its first key | Site, the 20 slowest rows | 44 | 35 |

We guessed first that it waited for memory and then that it was bound by instructions. The change made for each guess gave little.

## What was not built

**Work before the seal.** We expected the stages to be a good part of a window's delay. Timed inside 45 real nodes at 100,000 rows/s, the
site stage of `anomalies` took 0.5 ms at the median and 1.9 at p90, the region stage 1.1 and 2.4 after its last input, and the final stage 0.1.
A site's frame was ready 42 ms after the window's end, so nearly all of that is before the seal.

One thing did belong earlier. With 2 million prefixes, a burst of 300,000 routing changes a second added about 350 ms to a window, because a lagged input
was merged only when the window finished. A stage now hears when an edge is complete, and drains what depends on that edge alone. It never drains a join's
left side early or calls its right side finished, since the rows that wait at a join count against a limit, and replicas must agree on it.
The gain was not measured.

**One decoding for all queries.** Fifty queries on nine nodes, at 240,000 rows/s over 2 million prefixes, had run 12 to 19 s late on
machines with one core. Here they were on time (p99 358 ms) with 3.5 cores in all, so we take that to have been plain saturation of the busiest trio.
The loop had 32% of the CPU, site stages 29%, later stages 16%, and the compilers, still busy after a minute, 11%. Each query does decode every batch
again, but that was 7%, and a shared copy would take four times the batches' memory. Queries now skip the columns that they don't read instead.

**A smaller `worst_prefixes`.** Its bytes between regions are mostly each prefix's `MAX(rtt_us)`, which hardly compresses. Sending it for the 20
winners alone needs two more ocean crossings in every window, up to 600 ms at the longest paths. Its plan is unchanged.

**A denser batch.** A batch's digest is its identity, so the same JSON must give the same bytes in every release.

**Larger datagrams inside a site** are what we would try next for the binary path, and then `fallocate` in place of the log's zeros, which are 3% of its CPU.

## Other shapes

Nanoseconds a row for each stage of a query, one copy, with 60 sites, 120,000 prefixes and a cluster's frames, on the busy machine. The figures come from
two runs, and differ by a quarter from one run to the next.

| Query | Site | Region | Global |
| --- | --- | --- | --- |
| A filtered count (3 sites) | 15 | 0.2 | |
| The 20 slowest rows | 35 | 0.7 | |
| `region_health` | 52 | 5 | |
| Standard deviation by source | 58 | 6 | 16 |
| A sliding maximum by prefix | 62 | 26 | 49 |
| `anomalies` | 63 | 75 | |
| `worst_prefixes` | 89 | 51 | 39 |
| Counts by origin, through a longest match on raw rows | 77 | 163 | 0.6 |
| An exact median by prefix | 125 | 87 | 71 |

The longest match was the worst, at 82 and 231. Counting by prefix before the join, as `examples/loss-by-origin.sql` does, avoids sending raw rows,
but the planner doesn't make that rewrite.

One run of `experiments/cost/new-queries.yaml`, on one trio at 400,000 rows/s on the busy machine: `query create` took 1.9 s the first time and 1.7 s
the second, with the start of its own JVM. A query that began 45 s in the past had caught up about 1 s after that. The nodes warmed up for 7.5 s before they were ready.
