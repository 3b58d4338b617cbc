# An audited run on separate machines

One run of commit **855abe1** on 49 virtual machines, at 100,000 rows/s through nine faults, by an auditor (a model) that
wrote none of Braid's code.

- **No answer was wrong and no batch was lost.** Every window of all three queries was compared with DuckDB's, and every batch was
  read back from all three members of its trio.
- **Through the seven faults for which the deadline is promised, every window met it.** The worst took 891 ms.
- A whole trio's power loss and a site that was cut off made windows late, as the [guarantees](../docs/guarantees.md) allow.
  They all arrived afterwards.
- **`lab check` failed the run all the same**, with 97.4 to 97.7% on time against 99%. The site was cut off 33.5 s later than planned,
  so part of that outage fell outside the seconds that the scenario excuses. See [the verdict](#the-verdict).

## Layout

| | |
| --- | --- |
| Scenario | [experiments/machines-audit/scenario.yaml](../experiments/machines-audit/scenario.yaml), seed 20270106: 40 s of warm-up and then 780 s |
| Nodes | 36, each on a machine with one AMD EPYC core and 4 GiB. Temurin 25.0.3, 384 MiB heaps, the ahead-of-time cache. |
| Sites | `ams`, `lon`, `fra`; `nyc`, `sfo`, `chi`; `sin`, `tyo`; `sao`, `scl`; `syd`, `akl` |
| Input | 1,000 probes sending JSON four times a second, over 120,000 prefixes. Five feeds with 500 routing changes a second, and bursts of 7,500. |
| Consoles | 50 at ten sites, each with two streams of `anomalies`, `region_health` and `worst_prefixes` |
| Other machines | Twelve with two cores played the probes and consoles of their own regions. One more read `status` and `network` every 5 s. |
| Network | 1,500-byte packets, up to 2 ms of jitter between regions, and no added delay inside one. The floor is 150 ms. |

| Round trip, ms | North America | Asia | South America | Oceania |
| --- | --- | --- | --- | --- |
| Europe | 80 | 170 | 190 | 300 |
| North America | | 200 | 130 | 170 |
| Asia | | | 300 | 100 |
| South America | | | | 280 |

Traffic went through tunnels that use the machines' own cores. Speeds vary between runs, and processors can differ by a factor of two.

## The faults

Times are seconds after the warm-up, as they happened. A power loss kills the processes without closing their connections, and drops
what they had not synced. Caps apply in each direction. The nodes to hit were chosen from `query explain`.

| Seconds | Fault | What the nodes reported |
| --- | --- | --- |
| 40 to 70 | 5% loss each way between Europe and North America | Up to five lossy links |
| 90 to 120 | That link capped at 2 Mbit/s | |
| 140.3 to 170.3 | That link cut, with 2 Mbit/s on each of Europe's other three | Up to 76 flows on detours |
| 195.9 to 225.9 | All that Asia sends to Europe is lost | Up to 48 flows on detours |
| 250.9 to 281.1 | `ams-2` frozen. It had a replica of Europe's `anomalies`. | Replicas replaced in 8.1 s |
| 279 to 326 | It returns capped at 10 Mbit/s, with 2 Mbit/s between Europe and North America | No problem listed from 290 |
| 370 | Power loss of `chi-3`: the placer, and a replica of North America's `anomalies`. Started at 390. | A new placer, and replicas replaced in 9.9 s |
| 430 to 431.2 | Power loss of the three nodes of `nyc`, 0.4 s apart. Started at 436. | Merged at 446 |
| 521.4 | `sin-2` destroyed with its disk. It had a replica of Asia's `anomalies`. Started on a new machine at 568. | Replicas replaced in 8.9 s. Merged at 578, with its history by 600. |
| 703.5 to 733.5 | `syd` cut off from all other nodes. Its probes and consoles still reached it. | `site-unreachable`, naming `syd` |

## Delays

From a window's end to its first copy at each console, in ms. A phase runs on for 10 s or more after its fault, unless the next
row follows from it. On time is the least share of the three queries.

| Phase | Seconds | `anomalies`: p50, p99, worst | `worst_prefixes`: p50, p99, worst | On time | Receipts, p99 | Mbit/s between regions |
| --- | --- | --- | --- | --- | --- | --- |
| Healthy | 0 to 39 | 215, 235, 241 | 232, 274, 277 | 100% | 24 | 5.8 |
| 5% loss | 39 to 80 | 215, 243, 256 | 234, 339, 391 | 100% | 23 | 6.2 |
| Capped ocean | 89 to 130 | 214, 232, 236 | 320, 393, 403 | 100% | 23 | 5.6 |
| Ocean cut, capped detours | 138 to 181 | 224, 258, 265 | 661, 854, 891 | 100% | 23 | 7.2 |
| One-way cut | 194 to 236 | 217, 234, 238 | 232, 279, 283 | 100% | 25 | 6.8 |
| Frozen node | 249 to 280 | 214, 237, 239 | 232, 375, 393 | 100% | 29 | 5.6 |
| Its return under caps | 280 to 336 | 213, 240, 248 | 323, 400, 406 | 100% | 34 | 6.1 |
| A node's power loss and restart | 369 to 410 | 214, 240, 243 | 229, 284, 331 | 100% | 28 | 5.6 |
| A trio's power loss and restart | 429 to 480 | 236, **16,160**, 16,189 | 278, **16,163**, 16,202 | 58.8% | 395 | 6.7 |
| A node destroyed and replaced | 520 to 600 | 215, 246, 253 | 232, 292, 304 | 100% | 32 | 5.8 |
| A site cut off | 702 to 734 | 15,445, **30,254**, 30,280 | 15,704, **30,289**, 30,340 | 6.2% | 44 | 5.0 |
| Healed | 734 to 780 | 216, 263, 286 | 246, 364, 397 | 100% | 38 | 9.3 |

`region_health` was at most 288 ms outside the two outages. Over the run, all nodes together used 2.2 cores, and the largest
290 MiB. The lab lagged its own schedule by at most 32 ms.

The trio's power loss made windows 430 to 450 late. Of the 16 s that the first waited, the nodes were off for 6, and took 10 to start and
merge. The site's cut made windows 703 to 732 late, and the first of them reached every console within a second of the heal.
No window outside 430 to 451 and 703 to 733 took over 1 s.

## What was checked

The record was made by `lab load` and `lab watch`, and checked by [`lab check`](../docs/lab.md#many-machines) in 46 parts:

    bin/braid lab check --plan plan records --seconds=-40:780 --part I --parts 46 \
      --fault 250:282 --fault 370:391 --fault 430:437 --fault 521:569 --fault 703:734

The lab is the project's own, so the auditor also read the raw records with a separate script. That counted order, gaps, repeats,
agreement, flags and receipts again, and gave the delays above.

| Promise | Evidence | Result |
| --- | --- | --- |
| Exact windows | All 2,460 answers (820 windows of three queries, warm-up included) against DuckDB's | 0 wrong |
| Once, in order, at every console | 246,000 copies on 300 streams, across 51 resumes | 0 gaps, repeats or disagreements |
| Receipts | 3,249,405 batches | All had one |
| No acknowledged batch lost | 3,249,360 batches exported from each of three members after the last fault, with their rows | 0 lost or changed |
| No source made late | Receipts and `missing_sources` | No late rows and no missing source |
| `late` and `stale` | 15,038 copies were marked late, and consoles were `stale` in both outages | None marked early. Four copies that took 2,088 ms were unmarked, within the 400 ms tolerance. |
| A dead replica is replaced within 15 s | The placer's log, for the three single nodes | 8.1 to 9.9 s |

The other 45 batches are empty first batches, for the second before the input began. Only their receipts had `late_windows`, and the
lab's export starts after them. They were read separately, after all nodes had been stopped and started again: each was at all three members.

Two more checks of the same records tested the check itself:

- With another seed in the plan, it called all six compared answers wrong.
- With no `--fault`, it added only 51 spells of 3 s with no status. Each was a stream at a node that had just been frozen, powered off or
  destroyed, and the console then resumed. So those options hid nothing else.

## The verdict

Every part of the check exited with 1, for the same reason and no other:

    BROKEN 3 times: enough windows meet the deadline
        anomalies had 97.50% on time; the worst took 30287 ms, at 703 s
        region_health had 97.65% on time; the worst took 30095 ms, at 703 s
        worst_prefixes had 97.36% on time; the worst took 30351 ms, at 703 s

The scenario was written before the run. It excuses seconds 428 to 480 for the trio, and 668 to 715 for a cut planned at 670 to 700.
Making the new machine for `sin-2` took 33 s, and the schedule of faults slipped by about that much. So the cut came at 703.5, and its windows 715 to 732
counted against the deadline. They are the only late windows that counted.

The mistake is in the auditor's schedule: Braid promises no deadline while a site is unreachable. The scenario is left as it ran, and the
run was not repeated. With nothing excused at all, 93.5 to 93.7% were on time.

## Misleading warnings

Neither changed a result.

- `status` raised `clock-wrong` three times, each in one reading: `nyc-2` by -1,141 ms and `sin-2` by -1,859 ms as they started, and `syd-1` by
  -3,516 ms just after the heal. No clock was changed. `ClusterView` compares the time in a report with its own, so a report that was held up
  probably looks like a slow clock. That is from reading the code, and was not tested.
- It raised `link-cut` for paths that were not cut, around nodes that were down or returning. Just after `ams-2` woke, it called the
  paths from four sites to Europe silent. During `syd`'s cut, one reading named the path from `sao` to Europe.

## Every run

| Run | Size | Outcome |
| --- | --- | --- |
| Rehearsal, seed 1 | Six nodes at two sites, 30,000 rows/s for 70 s. A power loss, a cap and a destroyed node. | **Failed**: it inherited the demand to see `stale`, and had no fault that causes it. 210 answers and 205,410 exported batches were right, and all windows on time. |
| The run, seed 20270106 | As above | **Failed** on the deadline, by the slipped schedule. Nothing else broke. |

Together they took 24 core-hours. An earlier attempt at this audit was lost when the controlling machine restarted, and nothing here comes from it.

## What was not checked

- **One run, with each fault once and alone.** A phase has only 31 to 80 windows, so its p99 is close to its worst.
- **A busy cluster.** The median machine was about 20% busy, and the caps left room for the traffic. [Scale](scale.md) has larger loads, on earlier commits.
- **A replica catching up after the freeze.** The frozen node's replicas had been replaced by then, so it returned as a trio member and gateway.
- **Power loss at the same instant, or slow disks.** The trio's last node had 0.8 s more than its first, and a sync took under a millisecond.
  Its disks were not inspected, so it is not known how much unsynced data was dropped. The export shows the logs after repair, not at the moment of each receipt.
- That a `stale` console names the site, which the lab does not record.
- Probes that use one node at a time, faults between probes and their site, wrong clocks, TLS, binary batches, and changes to queries or sites.
