# The runs behind the figures of 0.5

The main job's scenarios had no verdict on the new ingest, and the manual still compared 0.4 with peers that were measured at another time. These runs were made on otherwise idle virtual machines with 32 AMD EPYC cores, with fresh seeds.
None is left out. *Withheld* is how long the machine's processors waited for their host, summed over the run. Delays are those of `anomalies`, in ms.

## Six verdicts

The outside checker ran alone, at a19d894f. All six passed, with no window wrong, missing or repeated, and no batch lost.

| Scenario | Seed | On time, % | p99 | Near faults | Worst | Receipts' p99 | Cores | Withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 681713625 | 100 | 1,239 | 1,269 | 1,352 | 84 | 6.96 | 88 |
| `busy-site-faults` | 24027550 | 100 | 1,186 | 1,188 | 1,203 | 74 | 1.52 | 2 |
| `backlog-returns` | 790297446 | 100 | 691 | | 756 | 41 | 1.12 | 10 |
| `naive-probes` | 525861157 | 90 | 3,270 | | 3,294 | 59 | 2.84 | 2 |
| `island` | 62007741 | 51 | 53,847 | | 54,980 | 137 | 8.21 | 39 |
| `rush` | 470769632 | 96 | 4,006 | | 4,777 | 555 | 1.72 | 5 |

The last three demand no timing during their faults.

The logs of `everyday` had 553 warnings. All but one came before the warm-up was over: 522 that a node knew no catalog yet, and 30 that a node had stood still. The later one was of the second kind, in a run that pauses one node.
We looked for needless stand-ins by the line that a replica logs when it starts, since a stand-in has none of its own. There were two, 5 and 10 s after the kill, and none elsewhere.

Two things were not traced. In `island` a replica started about every 1.5 s for the last 24 s of a cut. And in `rush` and `busy-site-faults`, a few started late in the run.

## `everyday` against 0.4

There was time for two pairs, of the three that we had planned. They ran in this order, and none had a wrong or missing window or a lost batch.

| | Seed | Verdict | p99 | Near faults | Worst | Receipts' p99 | Cores | Largest node, MiB | Withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 38dce010 | 819605003 | **Failed:** nothing on time, late statuses and late rows | 83,500 | 83,963 | 84,386 | 2,554 | 14.60 | 524 | 1,235 |
| e2b47f03 | 149464008 | Passed | 1,276 | 1,286 | 1,307 | 81 | 6.72 | 520 | 16 |
| 38dce010 | 280548476 | Passed | 833 | 1,205 | 1,354 | 150 | 14.22 | 359 | 3 |
| e2b47f03 | 795670208 | Passed | 1,227 | 1,207 | 1,573 | 68 | 6.00 | 516 | 4 |

The host starved the first run, so only the second pair is fair. There 0.5 takes 42% of the CPU, against a target of 40, and its receipts are twice as quick. But its largest node is 44% larger, and its p99 is 394 ms worse.
A run has 150 windows, so the p99 is about the second slowest. We infer that more windows wait a full second for a dead probe, but the seeds differ, and we did not count them. The window of 1,573 ms had no fault near it, and was not traced.

## The final code

At 33aa344f, three scenarios ran side by side, on 10, 9 and 13 cores. All passed. `everyday` and `island` were not run again, though the pacing of large bursts had changed since e2b47f03.

| Scenario | Seed | On time, % | p99 | Worst | Receipts' p99 | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| `busy-site-faults` | 936639591 | 100 | 1,214; near faults 1,221 | 1,237 | 109 | 1.70 |
| `backlog-returns` | 34045250 | 100 | 669 | 763 | 81 | 1.27 |
| `naive-probes` | 200627924 | 90 | 3,229 | 3,289 | 384 | 3.32 |

## Beside Flink

At a6397171. Four Flink 2.3.0 clusters shared 12 cores, while the checker ran one scenario on 16 others. Each of Flink's runs has 120 windows at 400,000 rows/s, and none was wrong or missing.
Its heartbeats time out after 2 s in the first two rows, and after 30 s in the others, which had done better there. Braid's four runs passed, and the floor was 146 ms.

| Scenario | Seed | Median | p99 near faults | p99 of all | Worst | Cores | Flink's p99 | Flink's worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `healthy` | 757607503 | 189 | | 224 | 231 | 1.43 | 176, 176, 178 | 179, 180, 190 |
| `lossy` | 559497544 | 194 | | 217 | 231 | 1.55 | 507, 425, 554 | 836, 563, 778 |
| `crash` | 468003519 | 193 | 259 | 326 | 494 | 2.68 | 1,265, 1,557, 1,051 | 2,267, 2,419, 1,903 |
| `ocean-cut` | 589584727 | 204 | 264 | 453 | 913 | 1.56 | 19,606, 20,087, 19,498 | 20,043, 20,306, 20,511 |

The p99 of all includes harsher faults than Flink met: a crash at every site at once, and a second cut with narrow detours. A healthy Flink used 0.77 to 0.82 cores.
The host withheld 122 s during `healthy` and `lossy`, and the checker lagged by up to 82 ms in the first. So its miss of 28 ms may be overstated, but [an earlier run](round-cost.md#at-full-size) missed too.

## The cost of small batches

Three trios ran `lab cost json25` at once, each on three cores, in steps of 20%. Thousands of rows per CPU-second:

| Thousand rows/s | 522 | 626 | 752 | 902 | 1,083 | 1,300 |
| --- | --- | --- | --- | --- | --- | --- |
| First | 320 | 322 | 328 | 354 | 411 | 451 |
| Second | 304 | 351 | 338 | 362 | 379 | Fell behind |
| Third | 283 | 304 | 346 | 380 | 390 | 470 |

Our last step was too low to saturate two of them, so their best figure may be higher. Flink, paced at 400,000 rows/s in one JVM, gave 1,596, 1,903 and 1,760.

The manual's figures for shared connections and binary batches are from earlier runs on a busy machine, and were not taken again here.

Three Kafka 4.4.0 brokers had 11 other cores and the same disk, with three copies, `acks=all`, and followers that fetch every 10 ms. The trios ran during its later, unsynced loads. These are three successive samples of 4 s, at 400,000 rows/s offered.

| Rows in a request | Synced | CPU-seconds for a million rows | Median receipt, ms |
| --- | --- | --- | --- |
| 25 | No | 7.86, 8.62, 9.29 | 10 |
| 25 | Yes, reaching only 96,000 to 103,000 rows/s | 18.06, 18.24, 18.74 | 1,234 |
| 1,000 | No | 2.32, 2.46, 2.17 | 10 |
| 1,000 | Yes | 2.42, 2.79, 2.67 | 12 |

Tuned for failover, Kafka's longest receipt took 1.7 and 2.2 s when a leader was killed, and 1.7 and 2.0 s when it was frozen.
