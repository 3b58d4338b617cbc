# What each way in and out costs

All speed work had been on the lab's three columns. [`benchmarks/ways`](../benchmarks/ways/measure.py) has six others, with texts, doubles, a fifth IPv6, and keys that follow a power law.
Everything here ran on the same three cores of a busy machine, whose other work moves CPU time by a third.

## The ways

The first three runs of each release took turns, minutes apart. In the fourth they ran at the same moment, which is the better comparison.
0.7's first run is at 931ff206, before the changes below. The others are at 967df644, but SQL's last is at e9a47be9. Nodes' figures are for a whole trio, with its queries and its idle cost, and without compilers.

| CPU | 0.6 | 0.7 | Floor | Times the floor |
| --- | --- | --- | --- | --- |
| JSON, 5 rows; µs a batch | 177, 237, 197, 172 | 185, 214, 224, 165 | 40 | 4 |
| Binary | 165, 179, 167, 163 | 165, 171, 208, 160 | 40 | 4 |
| JSON on a WebSocket | 156, 246, 166, 153 | 142, 232, 213, 146 | Under 40 | Over 4 |
| JSON, 5,000 rows; µs a row | 2.3, 2.8, 2.0, 2.1 | 2.3, 2.7, 2.9, 2.1 | 0.5\* | 4 |
| Binary | 1.7, 1.7, 1.4, 1.4 | 1.5, 2.2, 2.0, 1.4 | 0.25\* | 6 |
| JSON on a WebSocket | 2.2, 2.9, 1.9, 2.1 | 2.3, 2.9, 1.9, 2.0 | 0.5\* | 4 |
| An event of 900 bytes, to 3,000 consoles; µs each | 52, 69, 51, 57 | 53, 60, 58, 46 | 10 | 5 |
| One of 200 kB, to 300 | 224, 138, 165, 195 | 173, 251, 251, 185 | 43 | 4 |
| SQL, a maximum over 20 s; ms | 178, 180, 97, 102 | 159, 90, 65, 47 | 20 | 2 |
| A top 20 of 200,000 rows | 170, 224, 147, 159 | 221, 189, 97, 33 | 20 | 2 |
| An answer of 50,000 rows | 496, 487, 437, 365 | **711, 807, 564**, 281 | 50\* | 6 |
| The agent, 100 JSON lines; s | 1.7, 1.3, 1.4, 1.3 | 1.7, 2.3, 1.4, 1.5 | 0.05 | 30 |
| A million | 15.2, 15.5, 13.8, 14.8 | **15.3**, 15.3, 9.7, 10.1 | 0.6\* | 17 |
| A million lines of CSV, with `--speed` | 13.1, 16.4, 13.8, 14.1 | **13.0**, 11.9, 9.6, 9.4 | 0.6\* | 16 |
| `braid run`, 100 JSON lines; s | 2.8, 4.2, 2.8, 2.9 | 3.4, 4.2, 3.3, 3.0 | 0.05 | 60 |
| A million | 13.4, 16.1, 13.9, 11.7 | **14.0**, 11.0, 8.6, 8.8 | 0.6\* | 15 |
| A million lines of CSV | 12.3, 13.9, 12.0, 10.4 | **12.7**, 8.2, 7.7, 7.9 | 0.6\* | 13 |

The floors are [ingest's calls to the kernel and its cipher](ingest-cost.md), one `send` on loopback, [the question's own share of an engine](dashboards.md), and a bare JVM's start.
Those with a star are estimates. They scale a hand-written loop, which took 0.13 µs for a JSON row of half this length, and 0.3 with Jackson.

**Only small questions come within twice their floor.** Batches cost what they did in 0.6. The second and third runs suggest that large ones cost more, but the fourth shows no difference. A profile of large binary batches has no method of ours over 3%.
The agent's first runs replayed the JSON too. SQL's last run had no ahead-of-time cache, so its figures for events are left out: their baseline was still cold.

## What was mended

The worst gap for each row was in reading files, and there were two regressions: large answers, and [the order of addresses](one-off-dialect.md#the-order-of-addresses).

| CPU-seconds of `braid run` for a million rows, once each | JSON | CSV | |
| --- | --- | --- | --- |
| Before | 13.1 | 14.0 | |
| Numbers meet no regular expression, and aren't printed to be parsed again; no encoder for each text; no streams for each line | 11.5 | 8.8 | Kept |
| That, and the serial collector | 10.0 | 7.2 | Kept |
| That, and a node's limits on inlining | 8.5 | 7.6 | Not kept: within the noise |
| The serial collector, and only the quick compiler | 8.9 | 6.7 | Not kept: it takes longer by the clock |
| The two that were kept, whole numbers without `BigDecimal`, and one reader for all trees; minutes later | 7.0 | 5.9 | Kept |

What is left is about 3 s to start, the compilers, and a tree of objects for each JSON line, which is 30% of the reading thread. `--speed` holds 200,000 rows to sort them, which the collector copies: about a quarter of the agent's time.
The next steps are a cache of classes for the tools, as nodes have, and the nodes' own parser for lines that need no mapping. A small `braid run` was up to a fifth slower than 0.6's, which is not traced.

An answer's times were written as PostgreSQL's text, and parsed again for JSON. I first blamed a pattern that searched each value for blanks, but the second and third runs had no such pattern, and gained nothing that shows.
Converting a run of equal values once ended the regression, in the one run since. Values that all differ gain nothing from that.

## Peers

In turn on those cores, which also ran each system's clients. Braid is `lab cost json25` at 967df644, with two steps of 24 s. Every checked answer was right, and Kafka's consumer read all that was acknowledged.

| JSON in batches of 25 | Rows/s | Thousand rows per CPU-second |
| --- | --- | --- |
| Braid: synced, replicated, and `anomalies` twice; three runs | 200,000 | 284, 308, 311 |
| | 400,000 | 336, 375, 323 |
| Kafka 4.4, three synced copies; three samples of 5 s | 50,000 to 77,000, of 200,000 offered | 39, 46, 38 |
| Unsynced | 200,000 | 142, 152, 171 |
| Synced, in batches of 1,000 | 400,000 | 252, 305, 313 |
| Flink 2.3, saving nothing; three runs | 400,000 | 1,918, 2,614, 1,835 |
| Jet 5.7's Pipeline API, on one thread; three samples | Unpaced | 1,530, 1,450, 1,430 |
| Its Core API, with hand-written tables | Unpaced | 3,430, 3,550, 3,390 |

The compiler still took 11 to 16% of Kafka's CPU in its synced samples of small batches, and the disk was shared, so that row understates it. **No delay was measured again:** five regions of either system don't fit three busy cores.

## The targets for a heavy window

| Target, against 0.6 | Result | Evidence |
| --- | --- | --- |
| A row of `heavy.yaml`: 40% of the CPU, or 1.6 µs | **Missed.** 39, 78 and 77% on an uneven host; 2.1 µs at best | [Runs](where-the-time-goes.md#heavyyaml-on-one-machine); rooflines of [sites](one-scan.md#the-roofline), [later stages](frames.md#the-roofline-and-what-is-next) and [ingest](ingest-cost.md) |
| Site stages on one thread: 150 ns a row | **At the limit.** 151, 109 and 143 at e9a47be9, with 600,000 rows and new seeds, by turns with 0.6's 400, 272 and 391. Earlier runs had 147 to 172. | [one-scan](one-scan.md) |
| Fifty drawn queries: half of the CPU | Site stages 42 to 58%. **Missed** after them, at 75 and 100%. Not measured on whole nodes. | [one-scan](one-scan.md), [frames](frames.md) |
| Seal to console: the distance and 100 ms; misses no slower than folding | Met by medians, in one run: the distance and 60 ms; 235 ms against 234. The worst took **651**. | [early-work](early-work.md) |
| Bytes between regions: half | **Missed.** 84% on real nodes. No coding takes those frames below 68%. | [frames](frames.md#bytes) |
| 500 queries: on time, for three times the CPU of 50 | Met **in the simulator only**: 1.8 times at the median node, 2.4 at the busiest, and 6.5 at the placer. The one real run was starved. | [one-scan](one-scan.md) |
| `the-number.yaml`: 750 ms; `everyday`: 80% and 400 MiB | See the runs. | [figures-0.7](figures-0.7.md) |
| Someone else checks answers while guesses miss | Done, with late rows, lost members and greedy neighbours. No window was wrong. | [audit-0.7](audit-0.7.md) |
