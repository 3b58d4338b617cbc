# The lab

All figures here come from a shared 32-core machine with a load average between 12 and 55, unless they say otherwise.
Each scenario was run once.

## Records that hold no rows

The largest run has 20 million rows a second on up to 1,000 machines, and only 64 MiB can be collected from all of them
together. One second of those rows is 240 MB in the binary format. So neither the rows nor the windows can be kept.

- **Summing rows at each generator** would put a second implementation of the queries in the generator, and the sums
  by region and prefix are still millions of entries a second. Not built.
- **Making the rows again** was chosen. A batch is a pure function of the seed, the source and its number. A load record
  holds the number of batches and the unusual receipts; a console record holds a digest for each different answer, and
  each arrival's delay. In a rehearsal with 50 queries over 35 s, load records were under 1 kB and console records 11 and 28 kB.

Two things follow. A starved generator can't quietly send less: it sends the same batches later, and its lag makes the run
invalid. And nothing may use `Math.pow` or `Math.exp`, whose last bit can differ between processors; prefixes are drawn
from a table of 4,096 quantiles made with `StrictMath`.

The generator takes 130 to 160 ns a row for JSON and 50 to 70 for binary, encoding included.

## A generator for one core

The first runs on separate machines blamed the generator: ten of them saturated at about 2,000 requests a second each. But
those runs started cold nodes under full load, so probes hedged and retried, and the load multiplied. We expected to need a
hand-written HTTP client, and didn't. Three smaller changes were made together, so we can't say what each gave:

- Probes join over the warm-up, and a ramp can raise their rows while their number stays.
- All of a host's probes send in the same millisecond, so each batch is now encoded half a period early.
- Most receipts of a second are the same bytes, and are parsed once.

With 250 probes (1,000 requests and 125,000 binary rows a second), the generator then took 0.08 of a core, and 30 consoles 0.02.
On a one-core virtual machine, with the kernel and its tunnel, both together took 10 to 25%.

Records were lost once because a generator wrote its record only after reading the export. It now writes it before as well.
The export is read as a stream, and other hosts' lines are not parsed: a busy site's two windows are about 100 MB. For 5,000
consoles and 310 s, all records and logs of the largest region came to under 7 MB.

Two of a console's streams could resume at one node, and then both waited 3 s when that machine vanished. That looked like
a slow failover in ingest. Each now skips its twin's node, unless it has found no other for about 15 s.

The lab can still lag when a site comes back: its probes encode their whole backlog on one thread, and fell 1.1 s behind
after an outage of 25 s. That makes such a run's verdict "invalid", though the other phases are sound, so each phase shows its own lag.

## The oracle

DuckDB gets one window's raw rows at a time, and keeps sums by region and prefix for the 30 before. On two cores:

| Rows a second | Loading a window | `anomalies` |
| --- | --- | --- |
| 400,000 | 0.15 to 0.3 s | 0.2 s with a full baseline |
| 20 million | 7 s | 1.4 s with only two windows of baseline; a full one was not timed |

A whole check of 50 queries in one window, at 2 million rows a second and with a full baseline, took 86 CPU-seconds, most
of it in DuckDB's appender. So a large run compares a stretch of windows with DuckDB, and every window between consoles.

**The first data hid errors.** One odd round trip in eight was 10 s, the longest that is kept. At 400,000 rows a second
that is 100 a window, and each gets the highest `slow`. With lossy episodes of up to 100%, the top score was exactly 20,000
in each window that we looked at after the tenth, and ties go by region, so the leader was always in Asia. An error in
Oceania could hardly have shown. That value is now one odd row in 512, and episodes lose at most half.

**A wrong guess about suspension.** The oracle first dropped a site's rows from the windows that name it as left out, and
kept its earlier rows in the baseline. Braid computes such a window as if the site had never sent anything. Keeping history
by site would multiply it at 250 sites, so only sites that some window leaves out get history of their own.

## No root, and nodes that know nothing

The network is a process that listens on each node's advertised port and forwards to its bound one. It finds the sender by
its source port, and sends from the sender's advertised port. It does not carry HTTP, so the lab can't cut a node off from
its clients, except by pausing it. It has one thread; with 33 nodes, no part of the lab lagged by more than 65 ms.

Ctrl-C reaches every process of a terminal's job, which would kill the nodes before the last windows, so they start with
SIGINT ignored. If the lab itself is killed, a shell that waits for the end of a pipe from it kills the nodes.

## What it found

The first run with a crash and a cut was exact. The faults came with the first scenarios that change the cluster:

| Scenario | Finding |
| --- | --- |
| `rolling-restart` | A repaired frame failed its digest just after a gateway restarted, which stopped `worst_prefixes` for good. |
| `new-site` | For 50 windows, `anomalies` lacked a new site's rows although they had on-time receipts, and did not name the site as left out. |
| `adapt` | No replica moved in 120 s after a site's paths got 120 ms slower. The placer was told the least round trip ever seen. |
| `suspend` | Six seconds into an isolation, `why-stale` said that nothing was held up. |
| `lab cost` | Each batch was compared with a list of others: 26% of the samples with 2,000 probes. Past saturation, heaps filled to their limit and receipts stopped, where there should have been 429s. |

`repair` (a replica replaced within 9 s, twice), `no-quorum`, `machines`, `release` and `backup` held at once.

## The herd

`herd` has 11 sites, 33 processes and 50 queries. Counted from their placement, 577 subscriptions have a sender across the
Atlantic, which carries 3 Mbit/s each way. It is cut for 20 s.

| Cap on each link of the detours | p99 of `anomalies` under faults | Worst window of any query |
| --- | --- | --- |
| 40 Mbit/s | 377 ms | not noted |
| 4 Mbit/s, so that one detour alone would be full | 864 ms | 1,249 ms |

The first cap was a guess made before the traffic was known, and tested nothing. Under the second, all 4,500 answers were
exact, and `anomalies` was on time throughout. The nine nodes of the other three continents each relayed from 2.3 to 7.0 MB.
The slowest window of `anomalies` came a second after the caps were lifted, and we don't know why; during the cut it stayed
under 400 ms. Ten seconds after the cable was back, most traffic was still on the detours.

## Measuring cost

A closed loop, which sends as fast as receipts come, would make the rows depend on timing. So probes join in steps, and the
figure is that of the highest step that met the deadline. The first attempt gave cold nodes 197,000 rows a second in batches
of 25 at once, on three cores, and they fell 74 s behind; now the first step's probes come over the whole warm-up.

The figure depends on how warm the nodes are, and rises with the load, because much of the work is per window and per key.
With batches of 25 it went from 52,000 rows per CPU-second at 159,000 rows/s to 90,000 at 312,000, and the optimising
compiler was still using 0.7 cores after 85 s.

On a quiet 32-core AMD EPYC, the baseline (541ce9c) and c446083 then took turns, three times each, with the three formats
side by side. The ramp was shortened to a 25 s warm-up and six steps of 12 s, each 1.5 times the last.

| Rows per CPU-second, in thousands | Baseline | c446083 | Highest rate that c446083 held |
| --- | --- | --- | --- |
| JSON, 25 rows a batch | 67, 100, 147 | 216, 216, 217 | 800,000 rows/s |
| JSON, 1,000 rows | 401, 717, 775 | 741, 745*, 858 | 4 million, the last step, so not saturated |
| Binary | 398, 1,154, 1,135 | 1,630*, 1,546, 1,499 | 4.4 million |

The starred runs were cut off before their answers had been compared with DuckDB's. With batches of 1,000 the two ranges
overlap, so no gain is shown at the top; at 528,000 rows/s it is 252 to 282 against 445 to 533. Past saturation, and with
10 s to drain, the baseline left batches without receipts in five runs of nine, and c446083 in one of the seven that finished.
