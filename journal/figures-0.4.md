# The figures of 0.3 and 0.4

These stood in the manual until [0.5 was measured](figures-0.5.md). The terms are those of [Performance](../docs/performance.md). Bold figures missed the targets of their time.
Only the cost of the 50 queries' stages is from the work on 0.5.

## Delay

An outside checker, which is not in this repository, made these runs on an otherwise idle virtual machine with 32 AMD EPYC cores, and checked every answer.
[The audit](audit-0.3.md) has their commits and seeds, and the runs on busy machines, failed ones too. `bin/braid lab run` makes similar runs
with `scenarios/lanternet.yaml`, `probes.yaml` and `restart-at-peak.yaml`.

While probes come and go, a window waits half a second for each one that has just died, and a second if a node has failed too.

| Probes come and go, and | p99, ms | Worst window of any query, ms | Target |
| --- | --- | --- | --- |
| Single links are cut, and single nodes crash or freeze. 180 nodes, 400,000 rows/s. | At most 856; on 0.3, **3,751; 10,942** | 856 for `anomalies`; on 0.3, **4,784; 12,281** | 1,300; 2,000 |
| Single nodes of a site with 1,000 probes crash or freeze. 15 nodes. | 1,251 | 1,306 | 1,300; 2,000 |
| Nothing fails at that site. | 736 | 822 | 1,000; 2,000 |
| Nothing fails, and 4,000 probes send every 100 ms. 45 nodes, 400,000 rows/s. | 866; `worst_prefixes` **1,102** | 1,257 | 1,000; 2,000 |

The first row's [newest run](bugs/known-k8-saturated-site.md) was 100% on time, but was made before the last changes to ingest. Its two runs of 0.3 were 95% and 87% on time, and so **broke the promise of 99%**. In the better one, the late windows came while the 180 nodes and the checker had over 80% of the machine busy. The other's cause is not known.
The last row is from 0.3, and needs nearly the whole machine. When its host withheld CPU, [both 0.3 and 0.4](checker-runs.md) fell **up to a minute or two** behind.

| Probes are steady, and | p99, ms | Worst window of any query, ms | Target |
| --- | --- | --- | --- |
| Nothing fails. 45 nodes on 16 cores, 100,000 rows/s, as in the next five rows. | **268**; `worst_prefixes` **369** | 399 | 216 |
| Links lose packets. | **301** | 449 | 246 |
| Single nodes crash, and later one at every site at once. | **485** in the single crashes | 1,793 | 296; 2,000 |
| Single nodes freeze, and later one at every site at once. | 279 in the single freezes | **2,799** | 296; 2,000 |
| An ocean is cut while its detours are capped, and again with tighter caps. | 273; `worst_prefixes` **722**, in the first cut | 1,191 | 496; 2,000 |
| A detour dies while it is in use. | 324 | 480 | 496 |
| Nothing fails. 180 nodes, 400,000 rows/s. | 487 | 722 | |
| The same, and single nodes or links fail. | 345 | 613 | |
| One node of a trio is dead, and another is off for 3 s. On 12 cores of a busy machine. | 4,873 | 5,179 | Worst 7,000 |
| A site with 1,000 probes loses power for 2 s. | 4,182 | 4,529 | Worst 5,000 |

When nothing fails, the p99 is that of a run's last window, where the checker itself lags. The 180 steady nodes use **8.75** cores (target 4), at most 285 MiB each, and 4.5 Mbit/s between regions (target 5).
Restarting 60 of them at once, on the one machine, makes windows up to 25 s late.

For comparison, Flink 2.3 has a p99 of 178 ms when healthy, 1,391 through a crash and 20,027 through an ocean cut. Those are medians of three runs at another time, on a similar network and machine, with no
durable ingest, no replicas and no wait for any probe. So Braid is slower when healthy, and far quicker through a cut.

| On narrow links | Measured | Target |
| --- | --- | --- |
| Relays are 96% full | Every window on time, with two route changes | The same at 90% |
| An ocean cut sends 691 streams onto nine capped relays (`herd.yaml`) | Worst window 284 ms; the slowest of 50 queries has a p99 of 881 | 1,000 |
| A replica is 30 s behind, under a cap of 1.3 times and with no detour (`flood.yaml`) | Level after 72 s, with p99 up by 8 ms | 90 s; 25 ms |
| Every link narrows to 1.3 times its traffic | `anomalies` at worst **1.1 s**. `worst_prefixes` takes **2.5 s** in the first three windows, and then under 1.9. | 1 s; 2 s |

[The journal](starting-over.md) has these runs, and those that failed.

## Cost

[`bin/braid lab cost`](../docs/internals/lab.md#cost) raises the load on one trio that runs `anomalies` with two replicas, and syncs every batch. The figures are
measurements per CPU-second of all nodes together, at the last step before saturation. They are from three runs of `experiments/cost/final`, which runs Kafka beside Braid, on cores of its own.

| Input | Braid | Target | Kafka, unsynced | Kafka, synced |
| --- | --- | --- | --- | --- |
| JSON, batches of 25 | **247,000 to 260,000** | 600,000 | 164,000 to 175,000 | 33,000 to 60,000 |
| JSON, batches of 1,000 | **1.22 to 1.32 million** | 2.5 million | 510,000 to 793,000 | 336,000 to 492,000 |
| Binary batches | **2.04 to 2.29 million** | 5 million | | |

Kafka only saves the rows, and runs no query. Braid's small batches are bound by their sockets and syncs.

| Queries | Braid | Target | Method |
| --- | --- | --- | --- |
| `anomalies` in the engine alone, rows per CPU-second of its thread | **17 to 20 million** | 25 million | [experiments/engine-speed](../experiments/engine-speed/README.md) |
| All stages and copies of the lab's 50 queries, for each row | **2.1 to 2.4 µs** | 1.5 | `benchmarks/shared-stages/measure.py`: 51 nodes, 480,000 rows/s, three runs |
| Their traffic between regions | 28 to 29 Mbit/s | 30 | The same |

The last two rows were measured on one machine, without [ranking first](../docs/sql.md#where-a-query-runs). On separate machines, a profile at 2 million rows/s gave about 3.3 µs.
Fifty queries with keys and filters drawn at random gain only 11% from sharing.
`bin/braid build` trains the JVM's ahead-of-time cache on Lanternet's three queries, so other queries' operators are compiled when they first grow hot.
