# The audit

The promises of the README, `docs/`, the brief and the outside interface, the evidence for each, and every run. The auditor, a model,
wrote none of the product's code. Seeds were fresh. No scenario of the outside checker was changed, and no failed run was repeated
on its commit in the hope of a pass. All runs shared one machine with 32 cores, and each says how busy that was.

## Verdict

The audited code is ba60e33. One later change to the product affects only clusters of a single site: their final stages had been left with one
replica, which `AdminOverTlsTest` found. It changes nothing with two sites or more.

- **The outside checker passed `chaos` on ten seeds of ten, and its 15 other scenarios of up to 45 nodes.** None was invalid, although the machine was 70 to 97% busy
  in all but `smoke`.
- **No run of this second audit gave a wrong, missing or repeated window, or lost an acknowledged batch.**
- **The first release's data opens whole**, and a rolling upgrade under load made no window late.
- **"A retrying source is never late" has exceptions.** The audit found one, which is only partly fixed. [Guarantees](../docs/guarantees.md) states them.
- **Three of the audit's eleven lab scenarios failed on it**, with exact answers: two at documented limits, and one probably for lack of CPU.
  One of those limits is new: after a console node has restarted during an isolation, a suspension has to be forced.
- **A small cluster got slower.** `smoke`, with three distant sites, had a median of 302 ms, against 178 just before the first release. That is
  probably the price of [passing a site's rows through another site](suspension.md).
- **`lanternet-faults` passed at full size**, once, with a p99 of 383 ms through single cuts and crashes. Restarting a node at all 60 sites at once then
  saturated the machine, and windows were up to 26 s late.

### Delay targets

For `anomalies`, in milliseconds, from a fault's start to 10 s after its end. Each is one run on ba60e33, on that busy machine.

| Scenario | Target p99 / worst | Measured | | The first audit |
| --- | --- | --- | --- | --- |
| `healthy` | 216 / 296 | 272 / 291 | p99 missed | 242 / 256, on a quiet machine |
| `lossy` | 246 / 496 | 304 / 336 | p99 missed | 268 / 276, on a quiet machine |
| `crash` | 296 / 496 | 289 / 299 | Met | 612 / 656 |
| `pause` | 296 / 496 | 320 / 338 | p99 missed | 386 / 425 |
| `lagging-replica` | 296 / 496 | 317 / 329 | p99 missed | 559 / 602 |
| `ocean-cut` | 496 / 1,000 | 410 / 448 | Met | 394 / 406 |
| `dead-detour`, whole run | 496 / 1,000 | 362 / 381 | Met | 417 / 522 |
| `flapping` | 496 / 1,000 | 309 / 338 | Met | 325 / 338 |
| `harsh` | 99% within 2 s | 100% | Met | 100% |

In the phases that are only reported, the worst window took 2.6 s in `pause`, 1.7 s in `ocean-cut` and 1.2 s in `lagging-replica`.

## Promises and their evidence

Codes such as R1 are the outside checker's. It judges all of them in every run, from what clients sent and got back. Other names are
[the audit's own runs](#the-audits-own-runs), or scenarios of [the lab](lab.md). "By hand" is three nodes at 315a885, before the first
release, tried once. "Tests only" means that the audit has no record of real processes; [guarantees](../docs/guarantees.md) names the
tests, and every test that `docs/` names exists.

### Results

| Promise | Evidence |
| --- | --- |
| Every window equals a fault-free run's | R1. The lab, against DuckDB. `hardship`, against the receipts. |
| In order, once, with no gap, across resumes; delayed windows arrive | R2, R3, R4 |
| `late` and `stale` are true; a status comes each second | R5, R6, R7 |
| `missing_sources` is true | R8 |
| `from=W` replays; an expired window gets 410 | R9, `hardship`. Expiry by hand, after 60 s: the default of 24 hours was not waited for. |
| An unreachable input delays results, and nothing is invented | `site-isolated`, `site-restart` |
| `waiting_for` names the site | By hand. In `suspend-faults`, `why-stale` does. |
| All consoles agree on where a query or its sites change; windows name the sites left out | `queries-faults`, `suspend-forced`, `blackout`, `upgrade-stop` |
| So do the consoles of a site that is cut off and then suspended | `suspend-doubt`, with a one-way cut |
| A suspension that can't be proved safe is refused | `suspend-doubt`, `suspend-faults` |
| A drop goes through while a console site is out of reach | `suspend-doubt` |
| All nodes can die at once, and a disk of each trio be lost, without a gap | `blackout` |
| A query that passes a limit is stopped, and no other | `queries-faults` |
| Any order or split gives the same bytes; no row stops a query | R1 for Lanternet's queries, with values at the filter's edges. `braid run` gave null for a zero divisor and an overflow. Otherwise tests only. |
| Replicas that disagree stop their query | Tests only |

### Batches

| Promise | Evidence |
| --- | --- |
| A valid batch is saved, and a repeat gets the same receipt | S1, S2 |
| A source that tries another node within 5 s is never late | S3, for sources that hedge or that move on for good. `hardship`, for those that return to their first node. See [the failures](#what-the-failures-led-to). |
| A receipt means two synced copies | S4. By hand, `strace` showed `fdatasync` before the 200. Real power loss: [on separate machines](scale.md). |
| Nothing acknowledged is lost; the export has each batch once | S5 and S6, with kept, empty and old disks. `hardship` compares every row. |
| Bad rows are listed; 400, 409, 413 and 422 save nothing | S7. By hand also 404, 415, and JSON nested 100,000 deep. |
| A site waits `grace`, `failover_grace` and `outage_grace`, and no longer | By hand, set to 0.5, 4 and 8 s: the window came after 0.57, 4.24 and 8.34 s. Not repeated since the rules for closing changed. |
| A probe's wrong clock hurts nobody else | S7, `probe-churn` |
| One node's wrong clock changes no result | `hardship`, an hour ahead and an hour behind |
| Torn and damaged files are mended from peers | `hardship`. A node whose file `owner` is damaged refuses to start, and says why. |
| A full disk refuses batches, and recovers unaided | `hardship` |
| 4,000 probes connect at once; overload gets 429 with `Retry-After` | `hardship` |
| Garbage datagrams are dropped | `hardship`. Forged and replayed ones: tests only. |
| Several trios at a site; a trio member can be replaced | `trio-faults` |
| `ingest` lists written by an operator, and borrowed nodes | Tests only |

### Time and size

| Promise | Evidence |
| --- | --- |
| With one cut or one crash for each operator, 99% of windows arrive within 2 s | T1 |
| Site mates stand in for a stage's dead replicas within about 2 s | The last phases of `crash` and `pause`, if they hit both replicas. The checker can't aim at them. |
| A move or a rolling restart makes no window late | `migration-hedging`, `rolling-faults` |
| A dead replica is replaced within 15 s; results flow without a catalog majority; a cut doesn't overload the detours; a split makes no window late | The lab's `repair`, `no-quorum`, `herd` and `split`, run by their authors and not by the audit |
| Catching up doesn't hurt the healthy path | `lagging-replica` |
| At most four route changes a minute | `flapping` shows the delays. The changes are counted in tests only. |
| Memory doesn't grow with a replica's lag | The largest resident size of each run. For the live heap, see [the author's runs](frames-and-duplicates.md). |
| 60 sites and 400,000 measurements a second | [Full size](#full-size), and [separate machines](scale.md) |
| A console that stops reading holds up nobody | Two consoles of `healthy` read for 1 s in 15 |

### Upgrades, access and the manual

| Promise | Evidence |
| --- | --- |
| The first release's data opens whole | `upgrade-stop`. In `hardship`, every node then replayed the old windows and exported the old batches, and a revocation survived. |
| Nodes can be upgraded one at a time, and old and new ones share a trio | `upgrade-rolling` |
| Requests need a token of the right role; errors are JSON | A1, A2. By hand, all four roles at six calls, and `--site`. |
| One command starts a node on any disk | N1 |
| Revoking ends a stream; TLS and a new certificate; the secret changes without a stop | By hand |
| The operator's commands | `status`, `why-stale`, `ok-to-stop`, `query`, `site suspend` and `resume`, and `nodes add`, `drain`, `replace` and `remove` in the audit's runs. `site release` and `catalog retention` and `backup` by hand. |
| The changelog's changes to SQL and `braid run` | Eleven of them were tried with `braid run` at 8b53b0d, and were as described. |
| The README's two commands, and the manual's examples | [The second reading](assumptions.md#the-docs) |
| The README's comparisons with other systems; the web console, cookies, proxies, Alertmanager, the Java client, RIS Live, token expiry, `catalog recover` | Tests only, or nothing that the audit saw |

## Runs of the outside checker

15 sites, 45 nodes and 100,000 measurements a second, except in `smoke`. Those on ba60e33 ran three at a time, beside the simulator and a small lab run. *Bad* counts wrong, missing and repeated
windows and lost batches. Delays are in milliseconds, for `anomalies`, with a floor of 146. The first four figures cover the whole run,
and many scenarios hold windows up on purpose. *Fault* is p99 and the worst over the timed windows from a fault's start to 10 s after its
end. *Busy* is the whole machine's mean CPU use while the input ran.

| Commit | Scenario | Seed | Result | Bad | On time, % | p50 | p99 | Worst | Fault | Receipts, p99 | Busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8b53b0d | `chaos` | 421738032 | pass | 0 | 39.07 | 3747 | 16666 | 16786 | 16666 / 16786 | 1750 | 98% |
| 8b53b0d | `site-restart` | 740521632 | pass | 0 | 34.68 | 6439 | 21108 | 21164 |  | 688 | 98% |
| 8b53b0d | `disk-loss` | 962160434 | pass | 0 | 100.0 | 223 | 287 | 299 | 288 / 291 | 63 | 90% |
| f985248 | `ocean-cut` | 37671240 | pass | 0 | 100.0 | 224 | 1340 | 1747 | 359 / 378 | 51 | 81% |
| ba60e33 | `chaos` | 675322932 | pass | 0 | 32.03 | 4807 | 18709 | 20473 | 18709 / 20473 | 3045 | 89% |
| ba60e33 | `pause` | 99281630 | pass | 0 | 98.88 | 269 | 2477 | 2598 | 320 / 338 | 107 | 91% |
| ba60e33 | `chaos` | 868058816 | pass | 0 | 34.25 | 3552 | 23652 | 27646 | 23652 / 27646 | 1635 | 94% |
| ba60e33 | `disk-loss` | 614916523 | pass | 0 | 100.0 | 244 | 344 | 364 | 348 / 364 | 99 | 86% |
| ba60e33 | `site-restart` | 171046554 | pass | 0 | 45.27 | 3148 | 20896 | 20960 |  | 256 | 92% |
| ba60e33 | `site-isolated` | 927534376 | pass | 0 | 45.95 | 3131 | 29814 | 29862 |  | 72 | 86% |
| ba60e33 | `naive-probes` | 380823135 | pass | 0 | 93.33 | 232 | 3272 | 3311 |  | 78 | 89% |
| ba60e33 | `probe-churn` | 80686142 | pass | 0 | 100.0 | 659 | 759 | 774 | 759 / 774 | 56 | 86% |
| ba60e33 | `crash` | 302145282 | pass | 0 | 100.0 | 231 | 669 | 931 | 289 / 299 | 95 | 88% |
| ba60e33 | `lagging-replica` | 787505056 | pass | 0 | 100.0 | 246 | 410 | 1185 | 317 / 329 | 85 | 96% |
| ba60e33 | `chaos` | 222980518 | pass | 0 | 28.12 | 8107 | 29420 | 31449 | 29420 / 31449 | 316 | 97% |
| ba60e33 | `ocean-cut` | 265732714 | pass | 0 | 100.0 | 249 | 1294 | 1697 | 410 / 448 | 78 | 93% |
| ba60e33 | `dead-detour` | 656954231 | pass | 0 | 100.0 | 242 | 362 | 381 | 241 / 241 | 77 | 93% |
| ba60e33 | `chaos` | 538893627 | pass | 0 | 41.85 | 3547 | 17650 | 17794 | 17650 / 17794 | 6569 | 94% |
| ba60e33 | `flapping` | 649874680 | pass | 0 | 100.0 | 236 | 313 | 338 | 309 / 338 | 80 | 91% |
| ba60e33 | `harsh` | 198408097 | pass | 0 | 100.0 | 377 | 447 | 499 | 416 / 428 | 64 | 89% |
| ba60e33 | `chaos` | 459182680 | pass | 0 | 63.33 | 898 | 12627 | 12682 | 12627 / 12682 | 123 | 85% |
| ba60e33 | `lossy` | 77256203 | pass | 0 | 100.0 | 240 | 304 | 336 | 304 / 336 | 81 | 73% |
| ba60e33 | `healthy` | 276126007 | pass | 0 | 100.0 | 213 | 272 | 291 | 272 / 291 | 54 | 70% |
| ba60e33 | `smoke` | 60192189 | pass | 0 | 100.0 | 302 | 335 | 335 | 335 / 335 | 24 | 52% |
| ba60e33 | `chaos` | 131508171 | pass | 0 | 60.53 | 333 | 13172 | 13306 | 13172 / 13306 | 2131 | 70% |
| ba60e33 | `chaos` | 195711451 | pass | 0 | 55.55 | 1158 | 16425 | 22414 | 16425 / 22414 | 1227 | 90% |
| ba60e33 | `chaos` | 832839365 | pass | 0 | 58.88 | 1237 | 14614 | 15693 | 14614 / 15693 | 372 | 89% |
| ba60e33 | `chaos` | 989314688 | pass | 0 | 38.51 | 5703 | 26368 | 26442 | 26368 / 26442 | 1053 | 87% |
| ba60e33 | `chaos` | 147282904 | pass | 0 | 74.09 | 267 | 7227 | 7330 | 7227 / 7330 | 74 | 72% |

### Further runs on ba60e33

An author made these after the audit, two at a time, to see the delays on a less busy machine. All passed, with nothing wrong, missing, repeated or lost.

| Scenario | Seed | Fault p99 / worst | Busy |
| --- | --- | --- | --- |
| `crash` | 263345699 | 275 / 292 | 37% |
| `pause` | 996428483 | 241 / 266 | 37% |
| `healthy` | 432456278 | 249 / 259 | 39% |
| `lossy` | 602808898 | 272 / 277 | 46% |
| `lagging-replica` | 863011706 | 225 / 244 | 28% |
| Our own: cuts, then every cable at 1.3 times its traffic for 70 s, with no timing demanded | 239639073 | 22,907 / 23,480 | 18 to 71% |
| `lanternet`, three times on an idle machine | 270214821, 489396847, 964574172 | 455 / 476, 423 / 442, 451 / 483 | |

### Full size

`lanternet-faults` has 60 sites, 180 nodes, 400,000 measurements a second and 200 consoles, with a floor of 149 ms. It ran once, on ba60e33 with seed
491517745, with the machine's background work paused. **It passed**, with nothing wrong, missing, repeated or lost in 281,301 windows and 3.5 million
receipts, and no retrying source late. The checker lagged by at most 238 ms.

| Seconds | What happened | Delay of `anomalies` | Busy |
| --- | --- | --- | --- |
| 0 to 80, timed | Two ocean cuts and two crashes, one at a time | 383 ms at p99 under faults, and 440 at worst | 36 to 73% |
| 82 to 92 | A node killed at every site | Up to 3.0 s | 57 to 96% |
| 92 to 130 | Those 60 restart together, and then a site is isolated for 10 s | Up to 26 s, and still 8 s when the input ended | 96 to 100% |

Over the whole run, 71% of windows were on time, and receipts took 1,189 ms at p99. The nodes used 14.1 cores and at most 326 MiB each, and regions
exchanged 16 Mbit/s. The audit did not run `lanternet` itself: [performance](../docs/performance.md) has its runs on another machine.

### Runs by the authors

These were made during development, on a busy machine. A plus marks uncommitted changes, and names that the checker doesn't have are the
authors' own scenarios.

| Commit | Scenario, seed, result, and p99 and the worst under faults |
| --- | --- |
| 1efb5bc+trace | `mix` 172531479: pass, 347 / 357 |
| 1efb5bc | `crash` 369499559: pass, 308 / 322; `lagging-replica` 136381850: pass, 270 / 282 |
| 1efb5bc+ | `faults` 226909747: pass, 358 / 368 |
| 9d5b9c4+ | `healthy` 245021886: pass, 272 / 290 |
| 73082e8+ | `crash` 398632982: pass, 299 / 310 |
| 5f10fa3+ | `probe-churn` 307045759: pass, 1051 / 1094 |
| 68e44e6+trace | `mix2` 529175071: pass, 5465 / 5845 |
| cf7285b+ | `ab` 53042093: pass, 359 / 404 |
| 1dbfe91 | `naive-probes` 116654068: pass; `pause` 830839349: pass, 278 / 312; `chaos` 853880515: pass, 28426 / 28478; `disk-loss` 30961496: pass, 300 / 305; `site-restart` 396498424: pass; `site-isolated` 279024220: pass |
| 0dc9914+trace | `ocean-cut` 885083724: pass, 409 / 430; `flood` 580011562: pass, 62034 / 63035; `dead` 872816994: pass, 330 / 349 |

## The audit's own runs

The files are in [experiments/audit](../experiments/audit/README.md). The first six scenarios have 12 nodes and 20,000 measurements a second, and
demand 99% of windows on time or more. The others have 7 to 9 nodes and 9,000 a second, and only note slowness. Most of those ran at idle priority. The share on time leaves out spans that a scenario excuses.

| Scenario | What happens |
| --- | --- |
| `migration-faults` | A draining node is killed and emptied. Then another is drained while its twin is frozen. |
| `queries-faults` | A kill after a query's creation, an emptied disk after a start in the past, the placer killed after a replacement, and a cut across the drop |
| `suspend-faults` | A site is cut off. The placer is killed as the suspension is asked for, and a console node loses its disk just after the resume. |
| `rolling-faults` | Every node restarts in turn, with one ocean link cut for 60 s and another losing 5% for 120 s |
| `migration-hedging`, `suspend-forced` | `migration-faults` with no naive probes, and `suspend-faults` with `--force` |
| `suspend-doubt` | A console site is cut off and another's node loses its disk, so a suspension is refused. Then a one-way cut, a suspension and a drop. |
| `blackout` | Every node is killed just after a query is replaced. One disk at each site comes back empty or old. |
| `trio-faults` | At a site with two trios, a member is replaced, and its successor killed and emptied at once |
| `upgrade-stop` | Nodes of 1efb5bc are all killed, with a site suspended, and start as the new code |
| `upgrade-rolling` | They are upgraded one at a time, and a query is replaced while the cluster is mixed |

| Commit | Scenario | Seed | Result | Answers checked | Bad | On time, % | p99 | The lab's lag | Load average |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8b53b0d | `suspend-doubt` | 30870604 | pass | 345 | 0 | 39.00 | 29039 | 578 | 135 |
| 8b53b0d | `upgrade-rolling` | 1327965616 | **fail** | 714 | 0 | 34.12 | 26495 | 2814 | 117 |
| 8b53b0d | `blackout` | 639896835 | pass | 314 | 0 | 57.14 | 26639 | 170 | 115 |
| 8b53b0d | `upgrade-stop` | 1421985874 | pass | 354 | 0 | 75.00 | 16815 | 221 | 111 |
| 8b53b0d | `trio-faults` | 332142001 | pass | 255 | 0 | 100.00 | 1087 | 541 | 111 |
| 091b5a4 | `suspend-doubt` | 819011834 | pass | 345 | 0 | 58.10 | 27231 | 85 | 96 |
| 091b5a4 | `upgrade-rolling` | 1314085495 | **fail** | 714 | 0 | 89.76 | 11999 | 542 | 93 |
| f985248 | `migration-faults` | 563473202 | **fail** | 270 | 0 | 98.67 | 2587 | 31 | 70 |
| f985248 | `suspend-faults` | 2032194212 | **fail** | 315 | 0 | 84.75 | 40031 | 49 | 70 |
| f985248 | `queries-faults` | 1211919850 | pass | 373 | 0 | 100.00 | 684 | 35 | 69 |
| f985248 | `rolling-faults` | 966685241 | pass | 435 | 0 | 100.00 | 1297 | 35 | 69 |
| ba60e33 | `upgrade-stop` | 500419793 | pass | 354 | 0 | 61.25 | 27903 | 8586 | 81 |
| ba60e33 | `blackout` | 835666779 | **fail** | 314 | 0 | 55.71 | 13471 | 1746 | 106 |
| ba60e33 | `migration-faults` | 682535464 | **fail** | 270 | 0 | 98.40 | 2813 | 33 | 104 |
| ba60e33 | `suspend-faults` | 1597667739 | **fail** | 315 | 0 | 85.93 | 39839 | 39 | 103 |
| ba60e33 | `queries-faults` | 1208633611 | pass | 374 | 0 | 100.00 | 656 | 34 | 102 |
| ba60e33 | `rolling-faults` | 1710969692 | pass | 435 | 0 | 100.00 | 1394 | 62 | 98 |
| ba60e33 | `suspend-doubt` | 1367795928 | pass | 345 | 0 | 58.60 | 27311 | 528 | 103 |
| ba60e33 | `migration-hedging` | 1162219546 | pass | 270 | 0 | 100.00 | 197 | 27 | 100 |
| ba60e33 | `suspend-forced` | 44330070 | pass | 315 | 0 | 100.00 | 16543 | 27 | 95 |
| ba60e33 | `upgrade-rolling` | 1979412378 | pass | 714 | 0 | 100.00 | 354 | 32 | 85 |
| ba60e33 | `trio-faults` | 1624544599 | pass | 255 | 0 | 100.00 | 1179 | 392 | 90 |

`hardship` is a script with its own probes and consoles. It takes one trio from 1efb5bc through an upgrade, then every file of a node torn and
damaged, a full disk, wrong clocks, crowds of probes and garbage datagrams.

| Commit | Seed | Result |
| --- | --- | --- |
| 8b53b0d | 682471071 | Stopped by us, after the upgrade had held |
| 8b53b0d | 398629004 | **Failed:** retrying sources were late in four windows. All else held, with 11,301 batches. |
| f985248 | 811754481 | All held |
| ba60e33 | 20503517 | All held, with 10,948 batches. Of 4,000 probes that came at once, 1,694 got 429, as did 24 of 40 batches of 3 MB. All were saved when sent again. |

## What the failures led to

| Run | Cause | Outcome |
| --- | --- | --- |
| `hardship` 682471071 | Our script damaged the file `owner` too. The node refused to start, which is right, and we stopped the run. | The script spares that file. |
| `hardship` 398629004 at 8b53b0d: late sources | **The product**, at all three restarts of a node. Its probes offer every batch to their own node first, and to the next after 1 s. While their node was dead they caught up elsewhere, which ended their `failover_grace`. Then it listened again, answered nothing for about a second, and the site gave up on all four. The outside checker's probes never go back, so it can't see this. | a0db185 waits for sources that go back together. **A single source that does so can still be late**, as `docs/guarantees.md` now says. |
| `suspend-faults` at f985248 and ba60e33 | The product, by design. The placer that was killed was also a console node, so the suspension was refused for as long as the cut lasted, and windows waited 40 s. The first release let it through, and passed. | **Not changed.** It is the documented price of [the safe cut](suspension.md). `suspend-forced` is the same with `--force`, and all its consoles agreed. |
| `migration-faults` at f985248 and ba60e33 | A window or two missed the deadline when a node froze, by under 1.1 s. A tenth of the probes wait 3 s on one node, and their site waits for them: a documented limit, and nothing to do with the move. | `migration-hedging` is the same without those probes, and its worst window took 199 ms. |
| `upgrade-rolling` at 8b53b0d and 091b5a4 | The machine. At idle priority the input ended after four and eight of the nine restarts. Both clusters were over 12 s behind before the first. | Every answer was exact. At normal priority, on ba60e33, it finished. |
| `blackout` at ba60e33 | Probably the machine. The cluster was on time again 13 s after the kill. Later, at idle priority and a load of 150, it fell 13 s behind, and the last step's `status` said so. The lab lagged by 1.7 s too. | Every answer was exact. Not repeated. |
| `suspend-doubt` at 8b53b0d, which passed | Our mistake: the drop came first and waited for the cut to heal, so the suspension tested nothing. | The two steps changed places. |

Two more starts of the upgrade scenarios ended at once, because our launcher lacked `examples/`.

### Tests that their authors changed

These changed after 1efb5bc, and were read, not run. [The second reading](assumptions.md#fault-tests-that-changed) judges others.

| Change | Verdict |
| --- | --- |
| `bad-placement` first asked for 163 ms, failed at 169, and now allows 179. | **A limit that was raised after a failure, with a real reason.** The rule is still 10% over the best, but the best grew from 149 to 163 when final replicas stopped reading their own site. Against the first release's best, the 173 ms since measured is 16% over. It also judges the placer's own estimate, not a measured p99. |
| `InputBudgetTest` no longer wants 64 windows ahead for a background run. | **As strict.** A hurried run must still get 64, and a new test holds the background to between 3 and 4 MiB. |
| `RandomFaultsTest` in `results` puts twins at different sites. | **Narrower, and fair,** since the placer does so too. Twins that share a site are no longer drawn; `trio-faults` ran a cluster of one site. |
| `wantsFollowTheSubscribersAndEndWithThem` has frames of 5,000 bytes, not 500. | **Weaker.** The workload moved off the path that changed: small frames now report late, and this test no longer holds their wants or their end. It should run with both sizes. |
| `trafficSettlesWhenEveryCableIsNarrow` measures only after 50 s. | **New, so nothing was loosened,** but it shows only that a jam ends. It allows any delay for 50 s, so it is no evidence for the deadline or for catching up under a cap of 1.3 times the traffic. |
| `aStarvedTrioAddsNothingToItsSourcesRepeats` allows 10% more bytes for each handing of a batch. | **Mixed.** Its new measure can't be diluted by cheap repeats, and a new test holds sources that don't hedge to twice the bytes. But the margin was chosen after 0% had failed at 1.6%, and the cap of three times the total is gone. 3% would have done. |
| `fourThousandProbesCanConnectAtOnce` wanted 200 for all, got a 429 on a starved machine, and now accepts that. | **Fair, and stricter about safety.** The promise is "served, or 429 with `Retry-After`", and it now also checks that a refusal saved nothing and that every resend is saved. It would pass if all were refused at first. |

## The first audit, in short

It ended at a65d4bd, just before the first release, on a machine that other work often saturated. The full record is this file at 1efb5bc.
No run gave a wrong or repeated window, or lost an acknowledged batch. Windows were missing in one invalid run at full size, and in one lab
run whose queries were never created.

| Scenario | Passed | Failed | Invalid or stopped |
| --- | --- | --- | --- |
| `chaos` | 7 | 51e93b4 (R8, S3), 51e93b4 (S3) | 3 |
| `crash` | 2 |  | 2 |
| `dead-detour` | 2 | ab0f6a7 (R8, S3) |  |
| `disk-loss` | 2 |  |  |
| `flapping` | 1 |  |  |
| `harsh` | 1 |  |  |
| `healthy` | 5 |  |  |
| `lagging-replica` | 1 |  | 2 |
| `lossy` | 2 |  | 1 |
| `naive-probes` | 1 |  |  |
| `ocean-cut` | 1 |  | 1 |
| `pause` | 1 |  |  |
| `probe-churn` | 1 | 1d44751 (T1), 562e458 (T1) |  |
| `short-cuts` | 0 | 51e93b4 (R7) |  |
| `site-isolated` | 1 |  |  |
| `site-restart` | 2 | 116dc97 (R8, S3) |  |
| `smoke` | 2 |  |  |

`lanternet` ran six times, at 541ce9c and bfa4466. All were invalid, with no window on time, and all broke S3. Of 16 lab runs with faults amid
operations, five passed, five were invalid and six failed. One of those was a wrong pattern in the scenario, and four were the starved machine.

| Finding | Outcome |
| --- | --- |
| Starved sites gave up on live sources that were waiting in their own queues. | cbc7655 waits for them. |
| Four valid runs broke S3 just after a backlog. We suspected the limit on idle connections, then a lack of ports, and were wrong. Batches hung at two live nodes and were saved by the third in 10 ms: hedging probes drop the slower connection, and 1,400 to 2,400 new ones stood in a node's accept queue. | 562e458 accepts a burst at once. |
| The audit suggested `failover_grace` for every source after strain. With that, single silent probes held all windows for 8 to 10 s. | A mistake: 1d44751 was taken back. |
| Two starved replicas began a replay afresh every 3 s, for 80 s, which stalled a rolling restart. | cb3e2e5 lets a slow replay finish. |
| In `probe-churn`, a probe with a slow clock was excused as catching up, and held eight windows. | Fixed after the release. |
| A new source whose only batch had ended 75 s earlier was awaited from then on. | 5112714 |
| `SimulationTest` excused two real violations, and the simulator's clients began to resend after a brief cut. | [The second reading](assumptions.md#fault-tests-that-changed) has what became of them. |
