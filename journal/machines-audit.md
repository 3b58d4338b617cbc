# An audited run on separate machines

Two later runs, of commit 2f30eb77, are [further down](#release-03-power-losses-in-the-middle-of-new-mechanisms), and the last, of 4ab7408c, is [at the end](#the-final-commit-power-losses-while-queries-change).

One run of commit **bb6e068** on 49 virtual machines, at 100,000 rows/s through nine faults, by an auditor (a model) that
wrote none of Braid's code. **It passed.** An earlier run, on 855abe1, [failed by a slip in its schedule](#every-run).

- **No answer was wrong and no batch was lost.** Every window of all three queries was compared with DuckDB's, and every batch was
  read back from all three members of its trio.
- **Through the seven faults for which the deadline is promised, every window met it.** The worst took 964 ms.
- A whole trio's power loss and a site that was cut off made windows late, as the [guarantees](../docs/guarantees.md) allow.
  They all arrived afterwards.
- **No false `clock-wrong` appeared**, and a clock that was really wrong was still named. [Other warnings](#warnings) can mislead.
- While the site was cut off, its replicas were [not replaced within 15 s](#replacing-the-replicas-of-a-site-that-is-cut-off).

## Layout

| | |
| --- | --- |
| Scenario | [checks/machines-audit/scenario.yaml](../checks/machines-audit/scenario.yaml), committed before the run, with the fresh seed 669827852: 40 s of warm-up and then 780 s |
| Nodes | 36, each on a machine with one AMD EPYC core and 4 GiB. Temurin 25.0.3, 384 MiB heaps, the ahead-of-time cache. |
| Sites | `ams`, `lon`, `fra`; `nyc`, `sfo`, `chi`; `sin`, `tyo`; `sao`, `scl`; `syd`, `akl` |
| Input | 1,000 probes sending JSON four times a second, over 120,000 prefixes. Five feeds with 500 routing changes a second, and bursts of 7,500. |
| Consoles | 50 at ten sites, each with two streams of `anomalies`, `region_health` and `worst_prefixes` |
| Other machines | Twelve with two cores played the probes and consoles of their own regions. One more asked `lon-1` for `status` each second and `network` every 5 s. |
| Network | 1,500-byte packets, up to 2 ms of jitter between regions, and no added delay inside one. The floor is 150 ms. |

| Round trip, ms | North America | Asia | South America | Oceania |
| --- | --- | --- | --- | --- |
| Europe | 80 | 170 | 190 | 300 |
| North America | | 200 | 130 | 170 |
| Asia | | | 300 | 100 |
| South America | | | | 280 |

Traffic went through tunnels that use the machines' own cores. Speeds vary between runs, and processors can differ by a factor of two.

## The faults

Times are seconds after the warm-up, as they happened. Each fault began within a second of its plan. A power loss kills the processes
without closing their connections, and drops what they had not synced. Caps apply in each direction. `query explain` confirmed what
each node ran before it was hit.

| Seconds | Fault | What the nodes reported |
| --- | --- | --- |
| 40 to 70 | 5% loss each way between Europe and North America | Up to six lossy links |
| 90 to 120 | That link capped at 2 Mbit/s | |
| 140.4 to 170.4 | That link cut, with 2 Mbit/s on each of Europe's other three | Up to 85 flows on detours |
| 195.7 to 225.7 | All that Asia sends to Europe is lost | Up to 51 flows on detours |
| 250.7 to 280.7 | `ams-2` frozen. It had a replica of Europe's `anomalies`. | Replicas replaced in 7.7 s |
| 279 to 327 | It returns capped at 10 Mbit/s, with 2 Mbit/s between Europe and North America | No problem listed from 289 |
| 370.8 | Power loss of `chi-3`: the placer, and a replica of North America's `anomalies`. Started at 391. | A new placer, and replicas replaced in 10.3 s |
| 430.8 | Power loss of the three nodes of `nyc`, by one command that took 0.4 s. Started at 437. | Merged at 446 |
| 520.1 to 550.1 | `syd` cut off from all other nodes. Its probes and consoles still reached it. | `site-unreachable`, naming `syd` |
| 620.1 | `sin-2` destroyed with its disk. It had a replica of Asia's `anomalies`. Started on a new machine at 674. | Replicas replaced in 8.3 s. Listening at 686, merged at 704, and with its history by 735. |

## Delays

From a window's end to its first copy at each console, in ms. A phase runs on for about 10 s or more after its fault, unless the next
row follows from it. On time is the least share of the three queries.

| Phase | Seconds | `anomalies`: p50, p99, worst | `worst_prefixes`: p50, p99, worst | On time | Receipts, p99 | Mbit/s between regions |
| --- | --- | --- | --- | --- | --- | --- |
| Healthy | 0 to 39 | 225, 246, 250 | 246, 286, 292 | 100% | 28 | 5.0 |
| 5% loss | 39 to 80 | 225, 246, 256 | 245, 295, 298 | 100% | 28 | 6.8 |
| Capped ocean | 89 to 130 | 225, 245, 249 | 321, 416, 422 | 100% | 24 | 6.3 |
| Ocean cut, capped detours | 138 to 181 | 231, 261, 282 | 675, 945, 964 | 100% | 25 | 7.3 |
| One-way cut | 194 to 236 | 223, 248, 254 | 245, 295, 306 | 100% | 24 | 6.8 |
| Frozen node | 249 to 280 | 222, 245, 248 | 246, 393, 398 | 100% | 29 | 6.6 |
| Its return under caps | 280 to 336 | 221, 246, 258 | 322, 410, 417 | 100% | 28 | 5.6 |
| A node's power loss and restart | 369 to 410 | 222, 246, 255 | 242, 282, 351 | 100% | 24 | 6.3 |
| A trio's power loss and restart | 429 to 480 | 242, **17,426**, 17,476 | 274, **16,763**, 16,811 | 58.8% | 406 | 7.5 |
| A site cut off | 519 to 550 | 15,272, **29,556**, 29,588 | 15,582, **29,828**, 30,525 | 6.1% | 32 | 5.9 |
| Healed | 550 to 596 | 223, 424, 503 | 251, 921, 989 | 100% | 32 | 9.1 |
| A node destroyed and replaced | 619 to 720 | 227, 251, 272 | 249, 306, 319 | 100% | 31 | 6.0 |
| The last minute | 720 to 780 | 226, 253, 273 | 247, 301, 312 | 100% | 29 | 5.6 |

`region_health` was at most 279 ms in the phases other than the two outages. Over the run, all nodes together used 2.3 cores, and the largest
289 MiB. The lab lagged its own schedule by at most 35 ms.

The trio's power loss made windows 430 to 450 late. Of the 17 s that the first waited, the nodes were off for 6, and took 9 to start and
merge. The site's cut made windows 519 to 548 late, and the first of them reached every console within a second of the heal.
No window outside 430 to 451 and 519 to 549 took over 1 s. So all windows that count were on time, against a limit of 99%. With nothing
excused, 93.6 to 93.7% were.

## What was checked

The record was made by `lab load` and `lab watch`, and checked by [`lab check`](../docs/internals/lab.md#many-machines) in 46 parts. All exited with 0.

    bin/braid lab check --plan plan records --seconds=-40:780 --part I --parts 46 \
      --fault 250:282 --fault 370:391 --fault 430:437 --fault 520:551 --fault 620:674

The lab is the project's own, so the raw records were also read with a separate script, which the first run's auditor wrote. That counted
order, gaps, repeats, agreement, flags and receipts again, and gave the delays above.

| Promise | Evidence | Result |
| --- | --- | --- |
| Exact windows | All 2,460 answers (820 windows of three queries, warm-up included) against DuckDB's | 0 wrong |
| Once, in order, at every console | 246,000 copies on 300 streams, across 45 resumes | 0 gaps, repeats or disagreements |
| Receipts | 3,249,405 batches | All had one |
| No acknowledged batch lost | 3,249,360 batches exported from each of three members after the last fault, with their rows | 0 lost or changed |
| No source made late | Receipts and `missing_sources` | No late rows and no missing source |
| `late` and `stale` | 14,928 copies were marked late, and consoles were `stale` in both outages | None marked early. Three copies that took up to 2,003 ms were unmarked, within the 400 ms tolerance. |
| A dead replica is replaced within 15 s | The placer's log, for the three single nodes | 7.7 to 10.3 s |

The other 45 batches are empty first batches, for the second before the input began. Only their receipts had `late_windows`, and the
lab's export starts after them. They were read separately after the run, and each was the same at all three members.

Two more checks of the same records tested the check itself:

- With another seed in the plan, it called all six compared answers wrong.
- With no `--fault`, it added only 45 spells of 3 s with no status. Each was a stream at a node that had just been frozen, powered off or
  destroyed, and the console then resumed. So those options hid nothing else.

### Replacing the replicas of a site that is cut off

`syd` had three replicas of Oceania's stages. Their replacements began 6 s after the cut. Two took over at 18.0 and 18.4 s. The third, of
`anomalies`, was still catching up at the heal, and was dropped because `syd`'s own replica was back.

The guarantee of 15 s names no exception for this, and `lab check` doesn't test it. It delayed no window, since all three stages
were waiting for `syd`'s input anyway. From reading `Migrations`: a replacement that has no window in common with its twin waits 10 s before it
serves. The third had 59 windows to replay, which needs `syd`.

## Warnings

**`clock-wrong` never appeared**, in 814 answers to `status` over HTTP and 232 runs of `braid status`, through five nodes' starts, the freeze and the heal.
One more request timed out, as the placer lost its power. The first run saw it falsely three times, with a fifth as many readings.
After the run, `fra-2`'s clock was set back by 3 s. `ingest-clock-wrong` named it in 2 s, and `clock-wrong` in 5 s, as off by -2,980 ms. Both
cleared within 2 s of its being set right.

These could mislead an operator. None changed a result.

- `link-cut` still names paths that were not cut, around nodes that are down or returning. During `syd`'s cut it named those from `nyc`, `sao`
  and `scl` to Asia.
- As `sin-2` started on its empty disk, one reading had `site-late`: "sin has 805 windows that it has not sealed". It said that
  all queries must wait, and suggested `braid site release sin`. Windows were arriving in about 250 ms.
- `node-limping` named `sin-2` from 722 until the nodes were stopped, six minutes later. It was slow at first: its warm-up on the new machine took
  49 s, against 22 s in the first run. `Fitness` keeps that verdict for ten minutes.

## Every run

| Run | Size | Outcome |
| --- | --- | --- |
| 855abe1, rehearsal, seed 1 | Six nodes at two sites, 30,000 rows/s for 70 s. A power loss, a cap and a destroyed node. | **Failed**: it inherited the demand to see `stale`, and had no fault that causes it. 210 answers and 205,410 exported batches were right, and all windows on time. |
| 855abe1, seed 20270106 | As above, but `sin-2` was destroyed before `syd` was cut off, and the trio's nodes lost power 0.4 s apart | **Failed** on the deadline, with 97.4 to 97.7% on time. All 2,460 answers were right and no batch was lost. The worst window under the seven faults took 891 ms. |
| bb6e068, seed 669827852 | As above. The only run on this commit. | **Passed** |

The first two were by another auditor. An attempt before them was lost when the controlling machine
restarted, and nothing here comes from it.

### Why the schedule changed

The failed run excused seconds 668 to 715, for a cut of `syd` planned at 670 to 700. Making the new machine for `sin-2` delayed that cut by
33.5 s, so its windows 715 to 732 counted against the deadline. Those 18 of the 681 that counted are the whole shortfall, and Braid promises no
deadline while a site is unreachable. So the schedule was wrong, not the product.

The mended schedule replaces the machine last, where a delay moves nothing else. The limit is still 99%, the run is as long, and the same 99 s are
excused: 428 to 480, and 518 to 565.

## What was not checked

- **One run, with each fault once and alone.** A phase has only 31 to 101 windows, so its p99 is close to its worst.
- **A replica catching up over a narrow cable**, which is what bb6e068 changed. The frozen node's replicas had been replaced before the caps began, so it
  returned as a trio member and gateway. The run shows that the change broke nothing here, not that it helps. See [narrow-cables](narrow-cables.md).
- **A busy cluster.** The median machine was about 20% busy, and the caps left room for the traffic. [Scale](scale.md) has larger loads, on earlier commits.
- **Power loss at the very same instant, or slow disks.** The trio's nodes went down somewhere within 0.4 s, and a sync takes under a millisecond on these machines.
  Their disks were not inspected, so it is not known how much unsynced data was dropped. The export shows the logs after repair, not at the moment of each receipt.
- That a `stale` console names the site, which the lab does not record.
- Probes that use one node at a time, faults between probes and their site, wrong clocks under load, TLS, binary batches, and changes to queries or sites.

## Release 0.3: power losses in the middle of new mechanisms

Two runs of commit **2f30eb77**, each made once, by another auditor (a model) that wrote none of Braid's code. **Neither passed `lab check`.**

- **No answer was wrong or repeated, and no batch was lost**, in 3,563 answers compared with DuckDB's and 2.2 million exported batches.
- The first run [failed by a slip in its schedule](#why-the-first-run-failed). That also left the query that was replaced and dropped with **no window checked**.
- With one member of a trio down at a time, or under loss, caps and an ocean cut, every window of the other eight queries came within 1.1 s.
- On [the slice](#the-slice), the hot site was on time again **78 s** after a power loss of 2 s. The target is 20 s.
- A `query drop` that lost its placer was [reported as refused, but took effect](#a-drop-that-seemed-refused).

### The first run

[checks/machines-audit/mechanisms.yaml](../checks/machines-audit/mechanisms.yaml) was committed before the run. It had 24 nodes at eight sites, each on a
one-core machine, 400 probes with 40,000 rows/s, and 24 consoles. Lanternet's three queries ran beside four that share a job, and two more, `steady` and
`changing`, were created during the run. Packets had at most 1,500 bytes, and the round trips were those above, without South America. Europe's link to North America lost 1% from 62 s on.

To hit a mechanism in the middle, a script followed one node's log, and acted within 11 ms of a given line. It froze that node (except at 109.6 s), and the power went
within 0.6 s. Times are seconds after the warm-up, as they happened. The delay is the worst of any of the eight queries at any console.

| Seconds | Fault | What the logs show | Worst delay |
| --- | --- | --- | --- |
| 10 to 62 | 5% loss between Europe and North America | | 330 ms before the caps |
| 31 to 62 | 4 Mbit/s from Europe to Asia and to Oceania, and from 36 s the ocean to North America is cut | | 1,053 ms |
| 76.2 to 92 | `lon-1`, which is **receiving a slice** in a split of Europe's `anomalies` in four | It had begun to fetch, and the other seven finished 1.4 to 1.9 s later. The split ended at 80.7, and the lost replica was replaced at 85.0. | 780 ms |
| 109.6 to 125 | `tyo-3`, which is **giving its state** in a split of Asia's in three. Both donors were capped at 10 Mbit/s. | `tyo-2` had begun two fetches from it, and replayed instead from 111. The split ended at 117.3. | 1,037 ms |
| 158.5 to 180 | `syd-1`, meant for the creation of `changing` | **Missed.** The new shared job had no replica there, and had taken over at 152.3. | 828 ms |
| 206.7 to 220 | `ams-3`, the placer, while `changing` is **replaced** | It died just after the first catalog change. `nyc-3` took over at 211.6, and fixed the end at 213.8. The new shared job served from 225.5. | 792 ms |
| 247.8 to 255 | All of `nyc`, with the placer, while `changing` is **dropped** | They died just after the first catalog change. `ams-3` fixed the end at 259.6. The new shared job served from 272.5. | 14.1 s |
| 289.9 to 362 | `nyc-1` | The other two fenced it off at 300.3. | 569 ms until then |
| 300.3 to 312 | `nyc-2`, **as it notes the fence** | It noted the fence again after its start, so the first note had been lost. It merged from `nyc-3` alone at 317.8. | 18.3 s |
| 337.4 to 339 | Both fencers, while `nyc-1` is still dead | Both had merged at 344.8. | 9.0 s |
| 366.4 to 377 | `nyc-3`, **as it lifts the fence** for `nyc-1` | `nyc-2` lifted it only at 379.6, after `nyc-3` was back. All three had merged at 380.4. | 14.5 s |
| 406.5 to 411 | All 24 nodes, within 1.5 s | All had merged at 420.8. | 20.7 s |

Every fault from 76 s on is a power loss. The late windows were 247 to 264, 300 to 321, 337 to 348, 366 to 382 and 406 to 409. Each span began with a fault that left a trio
without two ready members, for which no deadline is promised. All of them arrived.

| Promise | Evidence | Result |
| --- | --- | --- |
| Exact windows | All 3,551 answers of the eight queries, warm-up included, against DuckDB's. `steady` changed its shared job three times. | 0 wrong |
| Once, in order, at every console | Both streams of each of those queries, across resumes | 0 gaps or repeats |
| Receipts, and no acknowledged batch lost | 2,116,875 exported copies of batches, read after the whole cluster's power loss | Every batch had a receipt, and none was lost. |
| Late rows only for a source that fell silent | 244 batches had `late_windows`. Probes joined, dropped out and died throughout. | No finding |
| `late` and `stale` | Both were seen. | No finding |
| A dead replica is replaced within 15 s | The placer's log | 6.9 to 11.2 s for most. **Three slices of `anomalies` took 14.9, 16.2 and 17.2 s**, and those of `nyc-2` 15.5 to 19.7 s while that site was stalled. |

The 17.2 s were for a slice that the split handed to `tyo-3` after it had died. The 16.2 s include the election of a placer. Both are over the promised 15 s, and neither delayed a window.

    bin/braid lab check --plan plan records --seconds=-40:35 --fault 76:93 --fault 109:125 \
      --fault 158:180 --fault 206:220 --fault 247:256 --fault 289:377 --fault 406:412

Five more spans of 75 s covered the rest. All six exited with 1, with the same findings.

### Why the first run failed

Each wait for a log line delayed all later faults, by 47 s in the end. The scenario's times did not allow for that. It was not run again.

- **The deadline.** `nyc` lost power at 247.8 s, not at 213, so windows 247 to 262 fell outside the excused spans. Those 16 of the 239 that counted make the 93.3% on time.
- **3,312 missing windows**, which are all 69 of `changing` on each of 48 streams. The query began at window 141, and the consoles asked for 139. None ever got a connection.
  That fits the documented 410 for a window that isn't kept, but the lab records no refusals, so the status was not seen.

### A drop that seemed refused

`braid query drop changing` ended after 9 s with status 2 and "changing is being changed; try again in a few seconds". The placer had lost power just after it took the command.
The next placer finished that same drop, and the command was never repeated. So an operator is told to try again for a change that is already going through.

The node that took the command had sent it again to the new placer, which refused it because that very drop was under way. A replacement had the same fault. Both now
wait for the change that they find under way if it is their own, and `OperationsTest` kills the placer in the middle of each.

### What these runs did not check

- That all consoles switch at the same window when a query is replaced or dropped during a power loss. Only the other member of its shared job was checked.
- A power loss while a query is being created, or on a node of a shared job that is starting.
- Incremental checkpoints. Only a `LATEST` over an aggregate, a join or a union writes them, and no query here has one.
- A restart on an empty or old disk beside a dead member, and slow disks.
- The records were read only by the project's own `lab check`. The machines' speeds vary, and their traffic uses their own cores.

### The slice

[`slice-faults`](../scenarios/slice-faults.yaml) ran once, with its own seed, on 51 one-core machines and seven for the lab, with the round trips above and no loss.
It was cut to 190 s, which leaves out its surge. The load was 3.37 million rows/s, from 1,920 probes, and 256 consoles watched.

| Fault | Target | Measured |
| --- | --- | --- |
| `ams-5`, of the hot site, loses power at 50 s and is started at 55 | Every window within 1 s | **Met around the fault.** Up to 61 s, the worst window of the three queries took 940 ms. Two later windows of `anomalies` took up to 1,105 ms, at 63 and 80 s. Before the fault, four had taken up to 1,142 ms. |
| All 15 nodes of `ams` lose power at 90 s and are started at 92 | On time again within 20 s | **Missed: 78 s.** Windows 89 to 167 of `anomalies` were late, and the worst took 43.7 s. The other two queries were on time from 152, after 62 s. |

Fourteen of the nodes had merged 12 s after the power loss, and the last after 21 s. The rest was the backlog. From 115 to 165 s,
`ams-13`, `ams-14` and `ams-15` were 100% busy. They form one trio, and two of them also had a slice of Europe's `anomalies`. The placer began to move
one of those slices only at 184 s. That this trio set the pace is an inference from the CPU figures, with no profile.

Windows 89 to 92, around the site's power loss, equalled DuckDB's: 12 answers. All 45,696 exported batches, from around both faults, were as sent. No window was
missing or repeated at any console. `lab check` exited with 3, since the lab lagged by 411 ms during the recovery, where it allows 400. That can't explain
a delay of 43 s. Around the first fault it lagged by 34 ms.

### Tests that changed between 0f7268e and 2f30eb77

This is from reading the differences and the reasons given for them. No test was run for it, and changes with no number or assertion in their removed lines were mostly not read.

| Test | Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- | --- |
| `full-relays` | Asks for one refused claim, not one refused byte | For this design, yes: a relay lowers shares before it drops. | **No.** Nothing in it shows any more that a relay ever has to drop. `fuller-relays` has narrower relays, and inherits the same demand. |
| `WaitCheck` | The 10 s rule runs from 0.5 s after a member last held the probe's request | Yes. [Idle time](../docs/internals/ingest.md) stands still meanwhile. | **Looser**, by the hold and a new 0.5 s. A member that holds a request for too long now lengthens its own limit. The two short rules are unchanged, it draws two more faults, and `AftermathCheck` is new. |
| The simulator's `Churn` | No probe dies at a trio that has not begun | Yes, if that probe is half of the trio's sources, which is a stated outage | **Looser than needed.** It drops every such death, not only those. |
| The simulator's `NodeFaults` | Once input has expired, a storm spares the second disk of a checkpointed table | Yes: that loss is a stated limit, and `TableTest` covers it. | Nearly. It also spares a second disk where a third replica, or a checkpoint that the harm missed, would have kept the table. |
| `NarrowCableTest` | Its 16 seeds may use detours. Four more have no relays. "Still behind" is checked at 4 s, not 10. | Only that check, which a faster catch-up fails | Stricter in time: 90 and 240 s for 300, and 5 s more are counted. The 25 ms stays. But only four seeds force the narrow cable. Seed 10 once failed by 133 ms when a message grew by a byte, and passed when the byte was saved, so **that spike is not mended**. |
| `CatchUpTest` | No node relays | It would have gone round its cable. | Yes, with the same limits. Catching up with relays is left to `NarrowCableTest`. |
| `InputBudgetTest` | Five windows of look-ahead, not 3 to 4 MB | It asserted a replaced rule. | Yes. The 4 MB cap is still asserted. |
| `PacingTest`, two cases | One split at a time for each region, not for the cluster. A split is called off only if a slice loses both nodes. | They asserted replaced rules. | Yes for the new rules, and a retry gets 40 s, not 300. The 30 s pause before a retry is no longer asserted. |
| `RecoveryTest` in `results` | A twin gives a large snapshot, within 10 s | It asserted a cap that is gone. | Yes. It now asserts the aim itself, that the twin's windows stay on time. |
| `TableTest`, a real loss | Waits 3 virtual seconds before the power cut | Yes. The expiry was not on disk, so nothing was lost. | Yes, with the same assertions |
| `WatchTest` | Ends after nine refusals, not after 2 s | Yes, it depended on the machine's speed. | Yes. It now proves that the second stream kept trying. |
| `BatchesTest`, the export | Waits for a second export of twice the length, not for 1 s | Yes, it slept and checked that nothing had happened. | Yes, with the same bound of 30 pages. It assumes that two exports advance alike. |
| `BatchQueueTest`, `ExamplesTest`, `CheckpointsTest`, `neighbours/base` | Follow a new clock, plan or file, or name a second to export | No | Yes. The cases for a power cut and for the last release's file remain. |
| `loss-or-jam` | Back to the last release's queries | | Yes, with the same limits |
| `RandomFaultsTest`, `ModelTest`, `ResultCheck` | At most one winner even with lost disks, restarts without a bound, and a check for emptied tables | | Stricter |

## The final commit: power losses while queries change

One run of **4ab7408c** on 28 machines, by another auditor (a model) that wrote none of Braid's code. **`lab check` passed it.** No answer was wrong, no batch
was lost, no query stopped, and every window that is promised the deadline met it. Three replicas took 15.5 to 17.7 s to replace while their site was stalled,
against the promised 15 s. One check of the auditor's own script failed, [by the script's fault](#a-drop-that-was-asked-for-twice).

[changes.yaml](../checks/machines-audit/changes.yaml) was committed before the run, with the fresh seed 856328733. It has the layout, load and round trips of
`mechanisms.yaml`: 24 nodes on one-core machines, 400 probes that come and go, 40,000 rows/s, and packets of 1,500 bytes. Four two-core machines played the clients.
Traffic uses the machines' own cores, and their speeds can differ by a factor of two. The nodes had been idle for 14 minutes when the load began.

### What changed in the plan

| The last run's fault | Now |
| --- | --- |
| Each wait for a log line delayed the later faults, past their excused spans. | Every power loss has a fixed time, and came within 1 s of it. Up to 4 s before, [freeze.py](../checks/machines-audit/freeze.py) stops the node at the log line, which took it at most 3 ms. |
| Consoles asked for a window before the query's first. | A query is created with `from`, so its first window is known beforehand. |
| The lab records no refusal and no end of a stream, and its oracle knows no table. | [witness.py](../checks/machines-audit/witness.py) follows the run-time queries at all 24 nodes, and works out a checkpointed table from the export. |

The limit is still 99% on time. The excused spans are 173 to 201, 208 to 257 and 273 to 299 s: 103 s of 315, where the last plan had 171 of 410. Each ends 20 s after the nodes' start.

### The faults

Times are seconds after the warm-up. From 45 s on, each fault is a power loss, from the freeze to the next start, and Europe's link to North America loses 1%.
The delay is the worst of the lab's ten queries at any console. The repair is the time until the node's last replica ran elsewhere.

| Seconds | Fault | What happened | Worst delay | Repair |
| --- | --- | --- | --- | --- |
| 5 to 40 | 5% loss between Europe and North America. From 12 s, 4 Mbit/s from Europe to Asia and to Oceania. From 18 to 37 s, the ocean is cut. | | 1,081 ms | |
| 45 to 66 | `fra-2`, with a replica of Europe's `anomalies` | | 780 ms | 7.8 s |
| 73 to 92 | `tyo-1`, during a split of Asia's in three | **Missed its aim:** it was to receive a slice, and was given none. The split ended at 75.2. | 744 ms | 7.5 s |
| 96.2 to 114 | `chi-3`, as **a split** of North America's is ordered | It held one of the two old replicas, and was given a new slice. The split ended at 100.5. | 734 ms | 8.3 s |
| 120.3 to 138 | `ams-3`, the placer, as it **creates** `changing` | The command got its 200 at 128.1, through the next placer. | 789 ms | 9.3 s |
| 148.4 to 163 | `lon-1`, a console node, at the hold that **replaces** `changing` | The change was called off with 503. The second try succeeded at 154.2. | 1,287 ms | 10.0 s |
| 177.5 to 181 | All of `syd`, as **a new shared job starts** on `syd-3` after a drop. The other two died at 179.1. | Merged at 186.9. The job took over at 194.3. | 9.8 s | |
| 200 to 229 | `nyc-1` | Fenced off at 209.6 | 885 ms until then | 7.9 s |
| 209.6 to 214 | `nyc-2`, **as it notes the fence** | It merged from `nyc-3` alone at 219.1. | 11.8 s | **15.5 and 17.7 s** |
| 231.6 to 237 | `nyc-3`, by then the placer, **as it lifts the fence** | All three had merged at 242.6. | 11.2 s | **16.7 s** |
| 275.2 to 279 | All 24 nodes, **between the two catalog changes of a drop** | Merged at 285.3. The end was fixed at 284.8. | 22.1 s | |

The late windows were 178 to 190, 209 to 225, 231 to 244 and 275 to 297. Each span began with a fault that left a trio without two ready members.

The three slow repairs were slices of North America's `anomalies`, one of them of its regional feed. The others on those nodes took at most 11.4 s. The two slices of
`anomalies` itself replayed 59 windows, and that needs `nyc`, whose trio had stalled. The guarantee excepts only a site that is *cut off*, so it should name a stalled trio too.

### What was checked

    bin/braid lab check --plan plan records --seconds=-40:315 --part I --parts 3 --fault 44:66 --fault 70:92 --fault 96:114 \
      --fault 120:138 --fault 148:163 --fault 177:181 --fault 199:237 --fault 275:279
    checks/machines-audit/witness.py judge records/*/witness-*.json.gz

| Promise | Evidence | Result |
| --- | --- | --- |
| Exact windows, also of a created and a replaced query | All 3,162 answers of the ten queries, against DuckDB's | 0 wrong. With another seed in the plan, all 18 that were compared were called wrong. |
| Once, in order, at every console | The lab's streams, and the witness's 96 | 0 gaps or repeats |
| No acknowledged batch lost | 1,655,811 exported copies, read after the whole cluster's power loss | Every batch had a receipt, and none was lost. |
| 99% within 2 s | Outside the excused spans | 100% for each query |
| Late rows only for a source that fell silent; `late` and `stale` | 174 batches had `late_windows`. Both flags were seen. | No finding |
| All consoles switch at one window | The witness's 25,038 copies | All agree. Each dropped query ended at the same window on all 24 nodes. |
| A checkpointed table survives a power loss | A `LATEST` over an aggregate, which grew to 242,619 keys | All 8,520 copies equal the export's. `nyc-3` restarted twice at a checkpoint that was an increment, by its files and the number of windows that it replayed. |

### A drop that was asked for twice

The request to drop `changing` got no answer, since its node lost power. The cluster finished that drop after its restart, and the repeated request then got 404,
"no query is named changing". That is true, but the witness wanted 200 and exited with 1. It was changed after the run to accept 404 for a repeated drop, and passes on the same
record. It still demands that the query ends at one window everywhere.

### Every run

| Run | Commit | Seed | Outcome |
| --- | --- | --- | --- |
| Rehearsal of the witness: three local nodes, no faults | 1d3f7f45 | 856328733 | Answers right. The two splits were refused, as that cluster had neither region. |
| The 28 machines | 4ab7408c | 856328733 | As above. The only run. |
| Strike `fencing` | 4ab7408c | 831235914 | Held; 1,845 races, each with one winner |
| Strike `changes` | 4ab7408c | 760144297 | Held; 4,884 windows |
| Strike `faults` | 4ab7408c | 40893176 | Held |
| Strike `pressure` | 4ab7408c | 541593520 | Held |
| Strike `outlets` | 4ab7408c | 927208168 | Held |
| Strike `changes` | f711f810 | 60989178 | Held; 4,566 windows |
| Strike `faults` | f711f810 | 641130462 | Held |

f711f810 has one later change to the product, ab2e4ad1, which makes a change of a checkpointed table wait for a second copy. None of these runs changes such a table,
so they show only that it broke no other change.

### What this run did not check

- A power loss while a slice is in transit, at either end. The run of 2f30eb77 had both.
- Replacing a checkpointed table's query, or suspending a site, under faults.
- A lost or old disk on separate machines, slow disks, overload, and the strike `replacement`.
- Each fault came once, on a cluster with room to spare.
