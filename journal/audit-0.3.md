# The audit of 0.3

The auditor wrote none of the code, and used Braid as its clients and operators do. Two tools made the record. The *checker* is an outside
program that knows only the HTTP interface, and is not in this repository. The *strikes* are the scripts in
[checks/audit/strikes](../checks/audit/README.md#strikes-at-the-mechanisms-of-03). Both keep all that probes send and consoles
get, work out the right answers from the receipts, and compare. Every run is listed below, the failed ones too.

## What is promised, and how it was checked

| Promise | From | Checked by |
| --- | --- | --- |
| Every window equals a fault-free run's, and comes once, in order, with no gap | Brief | Checker; every strike |
| An acknowledged batch is on two machines, and survives the loss of one copy | Brief | Checker; `fencing`, `replacement` and `pressure` compare each member's export with the receipts |
| 99% of windows arrive within 2 s through one cut or crash | Brief | Checker |
| Delayed windows arrive, `late` and `stale` are truthful, and nothing is invented | Brief | Checker |
| A repeated batch gets the same answer; bad input and wrong roles are refused | Interface | Checker; every strike |
| A source that keeps the rules is never late, and a dead one costs its grace and declared failover time | Interface | Checker, in the scenarios with churn; `fencing`, `pressure` |
| Of overlapping batches at most one counts; the same rows in another order are the same batch | Interface | `fencing` races about 300 sets a run through its faults; `faults` |
| A busy site never calls a batch one from the future | Interface | `pressure` |
| A one-off counts once and is never late; with a key it can be retried anywhere | Manual | `faults`; `fencing` sends each to all three members at once, and again later |
| A member restarts on any disk beside a dead one | Manual | `fencing`; the checker's `dead-mate` |
| A spare node gets a dead member's seat after ten minutes | Manual | `replacement` |
| Full disks refuse batches, still take commands, and recover unaided | Manual | `pressure` |
| Sharing and splitting never change a result; all consoles switch versions at one window | Manual | `changes` |
| A `LATEST` table outlives replacements, suspensions, lost disks and its input | Manual | `changes`, with a retention of 90 s; `faults` |
| A query may leave a silent site out, names it, and takes it back | Manual | `changes` |
| A stream can gain a column, and a request that is sent again then counts once | Manual | `faults` |
| The agent keeps order, peers and probes, and survives a bad line | Manual | `faults`, with real RIS and Atlas files |
| Time bounds that can't take effect are refused; a large result is cut short | Manual | `faults` |
| Revoking, logs, secrets and certificates leak nothing | Manual | `faults` |
| `braid sink` delivers each window once; `braid run` over an export gives the cluster's windows | Manual | `outlets` |

**Not checked here:** the console's page, the Kafka sink, regional feeds, the `ingest` list of a site with several trios, alert rules other than a
stopped query's metric, pausing for memory, the live RIS and Atlas feeds, upgrades from 0.2, a real power cut (a killed process keeps
what it wrote), and separate machines, which have [their own audit](machines-audit.md). The manual also makes these promises, which no run here checks: a dead replica is
replaced within 15 s, replicas that disagree stop their query, a costly query gives way to protected ones, one node's wrong clock changes no result, and a source may raise its failover time.

## The strikes

The machine was overloaded throughout, so they judge answers and not timings. 46a6e05 is the release.

| Script | Commit | Seed | Outcome |
| --- | --- | --- | --- |
| `faults` | 9d178a9 | 142955602 | Held |
| `faults` | c73b1ab, the last release | 4839120 | Broke, as it should; see below |
| `fencing` | 9d178a9 | 591364577 | Answers right. **Three late windows:** the script's probes sent every 500 ms, which used up their grace. They now send every 200 ms. |
| `fencing` | a482786 | 387379993, 866025231 | Answers right, in 992 and 1,142 races. **Six and four late windows** beside a frozen member: the script's probes stopped sending until the frozen node timed out, although they had their receipts. |
| `fencing`, probes mended | a482786 | 866025231 | Held; 1,162 races, each with one winner |
| `changes` | 9d178a9 | 507838440 | 6,051 windows right. **One query was stopped** after a power cut, and its consoles were told that a window had expired. |
| `changes`, with splits | a4f4f6f | 496378818 | 6,768 windows right. **Two queries were stopped** after a power cut. **A silent site was not left out** while another was still suspended, which the manual allows. |
| `pressure` | 7d832a2 | 94463063 | Answers and exports right; the flood got 282 of 429, 102 of 503 and no 422. **One check failed:** it wanted all three members to report a full disk, though none can save once two are full. It now wants two. |
| `outlets` | 7d832a2 | 303896933 | **Void:** the script sent decimals as text, so its rows were rejected. |
| `outlets` | a4f4f6f | 935756267 | Held |
| `replacement` | a4f4f6f | 467382059 | Held; the spare had the seat after 601 s |
| `faults` | 46a6e05 | 996302567 | Held |
| `fencing` | 46a6e05 | 365032976 | Held; 810 races, each with one winner |
| `outlets` | 46a6e05 | 740541433 | Held |
| `changes` | 46a6e05 | 852425143 | 5,763 windows right. **Three queries were stopped** after a power cut. They had been paused for 25 s, which is over a quarter of the 90 s retention, so that is the rule. |
| `pressure` | 46a6e05 | 671236876 | Answers right. **The export answered 410:** with more cores the flood passed the log's size limit, and the span had expired, with a warning. The flood is now bounded. |
| `pressure`, bounded | 46a6e05 | 668211845 | Held |
| `replacement` | 46a6e05 | 989041742 | Held |

Five earlier reproductions from outside the repository all passed on 7d832a2: a garbled line, Atlas's live feed, fping's reply from another
address, a shorter retention on full disks, and two proxies.

**The stopped queries were a real fault.** A paused query was stopped by how far it lagged, not by how long it had been paused. After a long outage
every query lags, and catching up loads the nodes enough to pause some for a moment. One was stopped 5 s after its pause. f84c8f9 counts only the lag
that the pause adds. Paused queries still return slowly on a busy machine, about one in 8 to 30 s.

**What `faults` shows on the last release.** It counted 40 rows as 68, and 100 one-offs as 64 and 79. It emptied a renamed table, merged 999 probes into one,
gave 9 rows for 6 pings, ended at a garbled line, accepted all ten time bounds, stopped at 10,001 rows, and showed no stopped query. It failed all five checks
of secrets, and every row through a slow clock was late. Three checks passed there too, and so prove nothing about their fixes: large one-offs, a new
writer's first rows, and a table beside one slow clock. The two checks of routes can't run there, since its agent knows no `peer`.

## The checker

The plan was all 25 scenarios at their own size on a quiet machine. **That was not done.** The machine was never quiet, and the audit had 16 of its cores for half
an hour. A cold node took 20 to 35 CPU-seconds to get ready, and 45 nodes or a busy site don't fit on 8 cores. So most runs are *small*: the scenario's own
faults and demands, on 5 sites and 15 nodes, with 300 probes and 30,000 rows a second, on 5 or 6 cores. The time allowed for the first start was raised from 120 s to 200 or 300,
except in the first four runs. `disk-loss` strikes `ams-1` for `sfo-1`, which a small cluster lacks.

Delays are in ms, for `anomalies`, over all windows. They are upper bounds, and say nothing about the targets of a quiet machine. The floor is 150, or 300 in `harsh`.

| Scenario | Size | Cores | Commit | Seed | Verdict | Wrong, missing, repeated, lost | On time, % | p50 | p99 | Worst | p99 under faults |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `smoke` | own | 2 | 2147021 | 761993662 | **fail** (R7, T1) | 0, 0, 0, 0 | 0.0 | 29354 | 32792 | 32792 | 32792 |
| `crash` | own | 8 | 04a8e8d | 910154179 | **fail** (N1) | 0, 0, 0, 0 |  |  |  |  |  |
| `dead-mate` | own | 8 | 04a8e8d | 18225664 | **fail** (N1) | 0, 0, 0, 0 |  |  |  |  |  |
| `busy-site-faults` | own | 8 | 04a8e8d | 176695576 | **invalid** (R4, R7, S1, S5, T1, V1, V2) | 0, 1650, 0, 158113 | 0.0 | 70880 | 97723 | 97788 | 97741 |
| `dead-mate` | own | 8 | 04a8e8d | 361318444 | pass | 0, 0, 0, 0 | 86.66 | 274 | 9522 | 10340 | 770 |
| `ocean-cut` | own | 8 | 04a8e8d | 738188532 | **invalid** (R7, S3, T1, V1) | 0, 0, 0, 0 | 0.0 | 62327 | 79679 | 80986 | 77024 |
| `site-restart` | small | 6 | 6ad6fdd | 490277627 | pass | 0, 0, 0, 0 | 12.98 | 14098 | 24263 | 24325 |  |
| `dead-detour` | small | 5 | 6ad6fdd | 269321247 | pass | 0, 0, 0, 0 | 100.0 | 277 | 711 | 819 | 605 |
| `ocean-cut` | small | 5 | 6ad6fdd | 862076776 | pass | 0, 0, 0, 0 | 100.0 | 337 | 1098 | 1284 | 724 |
| `harsh` | small | 5 | 6ad6fdd | 3993350 | pass | 0, 0, 0, 0 | 100.0 | 483 | 851 | 871 | 860 |
| `crash` | small | 6 | 6ad6fdd | 391340866 | pass | 0, 0, 0, 0 | 100.0 | 296 | 981 | 1518 | 416 |
| `flapping` | small | 5 | 6ad6fdd | 447501531 | pass | 0, 0, 0, 0 | 100.0 | 304 | 517 | 542 | 517 |
| `lossy` | small | 5 | 6ad6fdd | 12646215 | pass | 0, 0, 0, 0 | 100.0 | 286 | 517 | 594 | 517 |
| `pause` | small | 6 | 6ad6fdd | 994625243 | pass | 0, 0, 0, 0 | 100.0 | 288 | 1649 | 1950 | 450 |
| `lagging-replica` | small | 5 | 6ad6fdd | 657516416 | **fail** (T1) | 0, 0, 0, 0 | 98.09 | 584 | 2428 | 2717 | 2397 |
| `lagging-replica` | small | 5 | c73b1ab | 657516416 | pass | 0, 0, 0, 0 | 100.0 | 452 | 1423 | 1819 | 1127 |
| `lagging-replica` | small | 5 | 46a6e05 | 657516416 | **fail** (R6, R7) | 0, 0, 0, 0 | 97.34 | 607 | 2397 | 2714 | 1494 |
| `site-isolated` | small | 5 | 46a6e05 | 637837482 | pass | 0, 0, 0, 0 | 42.55 | 4681 | 30165 | 31101 |  |
| `disk-loss` | small | 5 | 46a6e05 | 18378280 | **fail** (R7) | 0, 0, 0, 0 | 42.85 | 18769 | 41865 | 42451 | 556 |
| `probe-churn` | small | 5 | 46a6e05 | 377925423 | pass | 0, 0, 0, 0 | 100.0 | 640 | 825 | 866 | 825 |
| `chaos` | small | 6 | 46a6e05 | 800382956 | **fail** (R7) | 0, 0, 0, 0 | 10.0 | 74903 | 111249 | 111330 | 111249 |
| `crash` | small | 5 | 46a6e05 | 882145898 | pass | 0, 0, 0, 0 | 91.76 | 329 | 5038 | 5167 | 497 |

The checker's codes: N1, nodes get ready; R4, every window arrives; R6, `stale` is truthful; R7, a status each second; S1, every batch gets a receipt; S3, no source is late
through no fault of its own; S5, the export is whole; T1, 99% on time; V1 and V2, the checker kept up and tested everything.

**No run gave a wrong or repeated window.** The runs that didn't pass:

- `smoke`, `crash`, `dead-mate`, `busy-site-faults` and `ocean-cut` at their own size had too few cores, and were behind before their first fault, or never started. Two more were ended
  by hand as they started, and one run of `dead-detour`.
- In `busy-site-faults` the busy site had not caught up 60 s after its input ended, though the machine was by then a quarter idle. Its missing windows were not yet sealed, and its
  "lost" batches are those for which the export answered 429. The run neither shows a loss nor rules one out.
- **`lagging-replica` failed twice, and the last release passed on the same seed.** First one window took 2.45 s, as a frozen node woke onto capped links that dropped 766 packets. Then, on the release's
  commit, five nodes woke at once on five cores, and one other node gave no status for 1.3 s. That run was side by side with c73b1ab's, and had a p99 of 2,397 ms against 1,423. Waking doubles
  the cluster's CPU for five seconds, so shared cores may be the whole cause. One pair of runs can't tell; this needs a quiet machine.
- **`disk-loss` and `chaos` broke the status each second,** with gaps of about 1.5 s at single nodes, and nothing else. Both had five or more nodes starting at once on five or six cores, which is
  the likely cause, and is not confirmed. A node on an empty disk took 42 to 63 s to get ready there.
- In the first `lagging-replica` run, `region_health` took 11.7 s while a node was frozen in every region. It waited for the placer's replacements, where the manual says that a stand-in serves within about 2 s if a node has room. No
  promise covers five faults at once.

`dead-mate` passes, but its worst window of 10.3 s misses the target of 7 s. A restarted node had to share 8 cores with 28 others.

The small `crash` passes too, but on the release's commit it took 5.2 s outside the span that is demanded, where the target is 2 s. The earlier run took 1.5 s.

Not run: `busy-site`, `crowded`, `everyday`, `rush`, `lanternet`, `lanternet-faults`, `wide-keys`, `healthy` and `naive-probes`.

## Tests that were changed

Every change to an existing test, scenario or simulator check was read. These are looser, or have another workload:

| Test | Change | Judgement |
| --- | --- | --- |
| `BatchQueueTest` | An overloaded node answers within 2 s, not 1 | Looser, with the product and its manual |
| `AvailabilityTest` | One delay may be 1,520 ms, not 1,500 | Looser by 20 ms |
| `FoundBugsTest` | The source that is 14 s behind now waits in a node's queue, not on its own path | Narrower: the new rules count a source's own path as its silence |
| `RecoveryTest` in `ingest`, the starved trio | One seed under 3% more bytes became the mean of six under 2% | Not as strict: one seed may now pass 3% |
| `RandomFaultsTest`, the new racing seeds | They demand one winner only when no disk is harmed and faults last under 3 s | Two failures can leave both batches saved, which the manual says and the interface's promise doesn't |
| `HerdTest` | It no longer demands that relays refuse claims | The mechanism is gone; its limits on delay stay |
| `SuspensionTest` | A refusal became a success for the queries that can be proved | As strict for the others |
| `ReceiptCheck` in the lab | It also excuses the window whose last batch a silent probe withheld | Looser by one batch, and right |
| `full-relays` | 40,000 rows a second through relays of 3 Mbit/s, not 150,000 through 32; a longer warm-up; a new limit on route changes | Another workload, which does fill the relays |
| `neighbours/scan`, `slice-faults`, both new | 8 million skewed prefixes for 14 million even ones; the surge 40 s further from the restart | Eased after they were written |
| The simulator's churn | No probe joins a site whose sources an operator is releasing | Narrower; such a probe is rightly given up on |

`NarrowCableTest`, `RescueTest` and the sliding state's limit in `LargeStateTest` became stricter. So did the simulator's `ResultCheck`, which now
compares a regional feed's earlier runs with the reference. The others follow a rename or an intended change.

## Nine scenarios at full size, beside the last release

The small runs above could not judge delays. These compare 0f7268e with c73b1ab on a quiet machine with 32 cores (AMD EPYC), at each scenario's own size.
The commits ran in turn, on the same fresh seed and the same cores, with up to three scenarios side by side on separate cores:
`taskset -c CORES check SCENARIO --seed N`. There is one pair of runs for each scenario, so a small difference shows nothing.

Delays are p99 / worst in ms, over all windows. The floor is 146 to 150, or 291 in `harsh`. **No run had a wrong, missing or repeated window, or a lost batch.**

| Scenario, seed, cores | Commit | Verdict | `anomalies` | `region_health` | `worst_prefixes` | Nodes' cores | Mbit/s between regions |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `crash`, 274348347, 16 | c73b1ab | pass | 300 / 335 | 531 / 1530 | 479 / 973 | 3.40 | 4.46 |
| | 0f7268e | pass | 375 / 408 | 442 / 1441 | 531 / 780 | 3.63 | 3.58 |
| `pause`, 911952403, 16 | c73b1ab | pass | 2338 / 2415 | 925 / 1598 | 772 / 872 | 2.46 | 5.24 |
| | 0f7268e | pass | 2149 / 2240 | 280 / 566 | 477 / 844 | 2.84 | 4.24 |
| `ocean-cut`, 142441145, 11 | c73b1ab | pass | 947 / 1296 | 424 / 980 | 1388 / 1434 | 2.64 | 4.92 |
| | 0f7268e | pass | 1389 / 1778 | 455 / 532 | 1166 / 1813 | 2.71 | 3.34 |
| `dead-detour`, 431380498, 11 | c73b1ab | pass | 357 / 383 | 359 / 384 | 445 / 460 | 2.69 | 5.71 |
| | 0f7268e | pass | 364 / 385 | 362 / 373 | 620 / 635 | 2.98 | 4.61 |
| `flapping`, 512165455, 10 | c73b1ab | pass | 318 / 337 | 319 / 341 | 464 / 480 | 2.70 | 5.26 |
| | 0f7268e | pass | 317 / 336 | 314 / 332 | 526 / 546 | 2.81 | 4.20 |
| `lossy`, 801004652, 11 | c73b1ab | pass | 305 / 324 | 296 / 325 | 382 / 407 | 2.29 | 5.75 |
| | 0f7268e | pass | 285 / 321 | 281 / 314 | 468 / 477 | 2.57 | 4.42 |
| `harsh`, 386888504, 10 | c73b1ab | pass | 453 / 477 | 457 / 480 | 845 / 972 | 2.48 | 6.02 |
| | 0f7268e | pass | 461 / 514 | 463 / 490 | 899 / 927 | 2.92 | 5.28 |
| `busy-site`, 28051237, 11 | c73b1ab | **fail** (T1) | 11048 / 11126 | 10968 / 11073 | 11054 / 11135 | 2.85 | 1.73 |
| | 0f7268e | pass | 743 / 781 | 745 / 782 | 850 / 877 | 2.76 | 1.12 |
| `lanternet-faults`, 819686962, 32 | c73b1ab | **fail** (R7) | 18546 / 19458 | 17552 / 18532 | 18492 / 18931 | 12.80 | 15.46 |
| | 0f7268e | pass | 16944 / 22288 | 16229 / 22156 | 16792 / 22217 | 12.95 | 10.92 |

The checker's verdict demands less than the targets do. This is how 0f7268e stands against those. "Demanded" means the spans in which the scenario demands timing.

| Target | Measured | Outcome |
| --- | --- | --- |
| `busy-site`: p99 1 s, every window within 2 s | 850; 877 | Met |
| `crash`: every window within 2 s | 1,441 | Met |
| `pause`: every window within 2 s | 2,240, in the one window that ends as a node at every site freezes | **Missed** |
| `ocean-cut`'s tighter phase: every window within 2 s, `anomalies` within 1 s | 1,813; 1,778, about 15 s after the cut | Met; **missed** |
| p99 within floor + 100 (246) in `lossy` | 285, 281 and 468 | **Missed** by all three queries |
| p99 within floor + 150 (296) in `crash` and `pause` | Demanded: 243, 248 and 406; 276, 270 and 442 | **Missed** by `worst_prefixes`; over all windows, by all but `region_health` in `pause` |
| p99 within floor + 350 (496) in `ocean-cut` | Demanded: 383, 378 and 639 | **Missed** by `worst_prefixes` |
| The same in `dead-detour` and `flapping` | 364, 362 and 620; 317, 314 and 526 | **Missed** by `worst_prefixes`, which met both on c73b1ab |

`lanternet-faults` has a p99 of 316, 312 and 491 ms through its single faults. Then 60 nodes restart at once at second 92, and the nodes take 26 of the 32 cores.
Second 96's window arrived at 119.3 s, just after the next fault, a site's isolation from 108.5 to 118.5 s. So that fault probably added 10 s to a delay of at least 11 s.
Separate machines would not share the restarts' CPU; this run can't say how much of the delay they would keep.

Still without a quiet run at full size: `chaos`, `naive-probes`, `site-restart`, `site-isolated`, `probe-churn` and `wide-keys`.

## Commit 1eabe0d on an overloaded machine

Full-size scenarios of the outside checker, once each on fresh seeds, two at a time on 16 cores each. The 32 cores also ran the whole test suite, once or twice over, and a sweep of the simulator, so the load average was 90 to 135.
The JVM's cache was trained under that load too. On-time figures cover all windows of `anomalies`, including those that a scenario excuses.

| Scenario | Seed | Verdict | On time, % | p99, ms | The checker's lag, ms |
| --- | --- | --- | --- | --- | --- |
| `chaos` | 579622606 | Pass | 36.27 | 34,627 | 133 |
| `busy-site-faults` | 101157054 | **Invalid:** R4, R7, S1, S3, S5, T1, V1, V2 | 0.0 | 116,373 | 1987 |
| `site-restart` | 853845409 | **Fail:** R6, R7 | 16.38 | 27,607 | 142 |
| `disk-loss` | 273814755 | Pass | 64.28 | 13,745 | 159 |
| `naive-probes` | 355467144 | **Fail:** R7 | 90.0 | 3,602 | 80 |
| `site-isolated` | 550435806 | Pass | 42.64 | 30,127 | 123 |
| `probe-churn` | 533954222 | Pass | 100.0 | 1,442 | 38 |
| `lagging-replica` | 753201981 | Pass | 100.0 | 799 | 114 |
| `harsh` | 145913328 | Pass | 100.0 | 883 | 115 |
| `busy-site` | 731054821 | Pass | 100.0 | 1,343 | 162 |

No window was wrong or repeated. R6 and R7 are about the stale mark and a status every second, which came up to 1.4 s apart in `site-restart`.

**`busy-site-faults` collapsed.** Its nodes got 2.7 cores in all, and the hot site had not caught up when the run ended, with 8,400 windows undelivered. The checker counted 91,574 batches as lost. The examples that
we read were exports refused with 503, because their windows were not sealed yet. The run is invalid, since the checker lagged too, but it shows that hedging probes can still hold a starved site down.

## Commit 4ab7408 on a quiet machine

A second auditor, who also wrote none of the code, ran the checker on a quiet machine with 32 cores (AMD EPYC): `taskset -c CORES check SCENARIO --seed N`. Each scenario ran once, at its own size and on
a fresh seed, where the targets ask for three. Those with 16 cores ran two at a time. The only later change to the product, ab2e4ad, is about checkpointed tables, which these queries don't use.

**No run had a wrong, missing or repeated window, or a lost batch. Eleven passed and two failed.** `wide-keys` was planned too, and the time ran out before it.

Delays are p99 / worst in ms, over all windows. The floor is 146 to 150. "On time" is the lowest share of the three queries, and the slowest seconds count from the end of the warm-up.

| Scenario, seed, cores | Verdict | On time, % | `anomalies` | `region_health` | `worst_prefixes` | Slowest seconds | Nodes' cores | Mbit/s between regions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `everyday`, 986906844, 32 | **fail** (R6, R7, T1) | 86.64 | 10942 / 11956 | 10832 / 11874 | 11230 / 12281 | 131 to 137 | 13.72 | 6.62 |
| `busy-site-faults`, 746709397, 16 | pass | 100 | 1251 / 1291 | 1254 / 1294 | 1270 / 1306 | 14, 39, 46 | 3.05 | 1.44 |
| `busy-site`, 306873434, 16 | pass | 100 | 736 / 779 | 727 / 780 | 786 / 822 | 9, 39, 69 | 2.97 | 1.24 |
| `rush`, 98263683, 32 | pass | 94 | 4182 / 4520 | 4147 / 4443 | 4264 / 4529 | 55 to 60 | 3.42 | 1.49 |
| `crash`, 19627181, 16 | pass | 100 | 486 / 550 | 371 / 542 | 799 / 1793 | 67, 68, 80 | 3.66 | 5.05 |
| `pause`, 788804905, 16 | pass | 98.88 | 2706 / 2799 | 913 / 1094 | 1718 / 1879 | 59, 60, 67 | 2.90 | 5.62 |
| `healthy`, 463487950, 16 | pass | 100 | 268 / 289 | 264 / 294 | 369 / 399 | 59, 9, 48 | 2.46 | 4.19 |
| `lossy`, 672966231, 16 | pass | 100 | 301 / 341 | 301 / 327 | 412 / 449 | 59, 13, 20 | 2.64 | 5.51 |
| `crowded`, 146411197, 32 | pass | 100 | 866 / 1026 | 844 / 1037 | 1102 / 1257 | 52, 42, 27 | 8.94 | 3.23 |
| `lanternet`, 152781273, 32 | pass | 100 | 487 / 517 | 473 / 509 | 671 / 722 | 59, 53, 7 | 8.75 | 4.54 |
| `ocean-cut`, 9739302, 16 | pass | 100 | 819 / 1041 | 411 / 939 | 1123 / 1191 | 73, 53, 72 | 2.55 | 4.89 |
| `dead-detour`, 209042436, 16 | pass | 100 | 324 / 351 | 321 / 329 | 411 / 480 | 69, 13, 15 | 2.68 | 5.90 |
| `lanternet-faults`, 932545970, 32 | **fail** (R7) | 70.76 | 24306 / 24670 | 24028 / 24308 | 24498 / 24763 | 94 to 103 | 13.34 | 8.29 |

Six scenarios demand timing only in some spans, which are those with one fault at most. In those spans:

| Scenario | `anomalies` | `region_health` | `worst_prefixes` |
| --- | --- | --- | --- |
| `rush` | 265 / 270 | 258 / 262 | 359 / 397 |
| `crash` | 485 / 549 | 282 / 306 | 392 / 418 |
| `pause` | 279 / 289 | 275 / 285 | 369 / 373 |
| `ocean-cut` | 273 / 341 | 263 / 303 | 722 / 749 |
| `dead-detour` | 225 / 225 | 225 / 225 | 371 / 372 |
| `lanternet-faults` | 345 / 366 | 337 / 351 | 590 / 613 |

| Target | Measured | Outcome |
| --- | --- | --- |
| `everyday`: p99 1.3 s for `anomalies`, every window within 2 s | 10,942; 12,281 | **Missed** |
| `busy-site-faults`: the same | 1,251; 1,306 | Met |
| `busy-site`: p99 1 s, every window within 2 s | 786; 822 | Met |
| `crowded`: the same | 866, 844 and 1,102; 1,257 | **Missed** by `worst_prefixes`; met |
| `rush`: passes, worst window 5 s | 4,529 | Met |
| `crash`: every window within 2 s | 1,793 | Met |
| `pause`: the same | 2,799, in the one window that ends as a node at every site freezes | **Missed,** by more than 0f7268e's 2,240, although stand-ins are now called sooner |
| p99 within floor + 70 (216) in `healthy` | 268, 264 and 369 | **Missed** by all three queries |
| p99 within floor + 100 (246) in `lossy` | 301, 301 and 412 | **Missed** by all three |
| p99 within floor + 150 (296) in `crash` | Demanded: 485, 282 and 392 | **Missed** by `anomalies` and `worst_prefixes` |
| The same in `pause` | Demanded: 279, 275 and 369 | **Missed** by `worst_prefixes` |
| p99 within floor + 350 (496) in `ocean-cut` | Demanded: 273, 263 and 722 | **Missed** by `worst_prefixes` |
| The same in `dead-detour` | 324, 321 and 411 | Met |
| `ocean-cut`'s tighter phase: every window within 2 s, `anomalies` within 1 s | 1,191; 1,041 | Met; **missed** |
| `lanternet`: 4 cores | 8.75 | **Missed** |
| `lanternet`: 5 Mbit/s between regions | 4.54 | Met |

`dead-mate`, `lagging-replica` and `flapping` have targets too, and were not run. In `healthy`, `lossy` and `lanternet` the slowest window is the last, as the input ends. It is one of 60, so it weighs heavily on the p99.

**`everyday` broke the brief's promise of 99% on time, and the cause is not known.** Second 131's window took 12 s in all three queries, and the next ones each about a second less. The only fault then was a one-way
cut from Asia to North America, which had begun 8 s before and healed at second 135. The nodes used 14 to 17 cores, and the checker kept up. Within 6 s of that window the logs had three warnings, all that a node had
stood still, one of them for 1.7 s. In all, 21 windows were late, which is more than that one hold explains. One node also gave no status for 1.6 s, and showed no `stale` for 1 s of that.

The machine was less quiet than it should have been: its virtual CPUs waited 703 s in all for their host during that run, against 5 to 121 s in the others. That could make nodes stand still. It doesn't explain how a
pause of under 2 s would hold every query for 12. The length suggests `failover_grace`, but nothing shows that. An [earlier run](quiet-runs.md) also stalled late in this scenario, and was never explained, while
the run of 2147021 passed with a worst window of 1.4 s. The logs were not kept and the run was not repeated. The next step is this seed, with the logs kept.

**That seed failed again** on another quiet machine with 32 cores, at f711f81 (R6, R7, T1), but in another place. No answer was wrong and nothing was lost. It was 95.27% on time, with a p99 of 3,751 ms and a worst window of 4,784.
The one-way cut passed unnoticed. Seconds 67 to 74 were late, just after the restarted node was ready, and it and a replacement had fetched the state of North America's `anomalies`.

| Seconds | Nodes' cores | The whole machine | `anomalies`, ms |
| --- | --- | --- | --- |
| 0 to 58 | 12 to 16 | 52 to 68% | 315 to 802 in those that we read |
| 60 to 65, the restart | 15 to 19 | 62 to 81% | 375 to 871 |
| 66 to 75 | 14.5 to 17 | 80 to 88% | 927 to 4,281 |

So in the late seconds everything but the nodes took about 11 cores, where it usually takes 5. That fits [a storm of hedges](hedging-storm.md) in the checker, which runs above the nodes' priority.
Members of 12 sites called each other silent, though only one had a fault. We did not profile it. The nodes also took 13.9 cores over the run, against 11.2 at 2147021, while `lanternet` has not grown. That may be the machine, or a regression that only 400,000 prefixes show,
and it leaves less room for a restart's compiling. The next step is the two commits in turn on one machine. Stand-ins that are now called sooner are among the suspects, since a false call compiles a stage.

**`lanternet-faults` failed as 60 nodes restarted at once on the one machine.** There were 68 warnings that a node had stood still, and a status came after 1.4 s. Its single faults were on time. 0f7268e passed
this scenario with a worst window of 22 s, and c73b1ab failed it in the same way.

### The other scenarios, on 12 cores of a busy machine

These were run by an author. No window was wrong, missing or repeated, and no batch was lost. Delays are the worst window of `anomalies`, excused ones included.

| Scenario | Commit | Seed | Verdict | Worst, ms |
| --- | --- | --- | --- | --- |
| `chaos`, on cores that the test suite and a sweep also used | 4ab7408 | 521365440 | **Fail:** R7, as nodes stood still for over 1 s | 32,881 |
| The same, with the cores to itself | 4ab7408 | 521365440 | Pass | 22,441 |
| `disk-loss`, on shared cores, with the machine up to 97% busy | 4ab7408 | 265735969 | **Fail:** R6, R7 | 9,657 |
| The same, with the cores to itself | 4ab7408 | 265735969 | Pass | 382 |
| `site-isolated` | 4ab7408 | 865532109 | Pass | 30,305 |
| `site-restart` | 4ab7408 | 270405959 | Pass | 19,922 |
| `lagging-replica` | 4ab7408 | 99883061 | Pass | 448 |
| `flapping` | 4ab7408 | 211377508 | Pass | 305 |
| `harsh` | 4ab7408 | 160696446 | Pass | 498 |
| `naive-probes` | a3859bb | 542895201 | Pass | 3,430 |
| `dead-mate` | a3859bb | 356871329 | Pass | 5,165 |
| `probe-churn` | a3859bb | 111640524 | Pass | 779 |
| `busy-site-faults`, with the 12 cores 84% busy | a3859bb | 545934363 | **Invalid:** T1, V1 | 33,010 |

The second runs only show that the failures come with a lack of CPU. They don't undo them.

With an empty Maven cache on 2 cores, `bin/braid test` passed in 27 minutes at f6f3f46, and `bin/braid demo` then ran and checked its answers.

### Tests that were changed since af22703

Every change to an existing test, scenario or simulator check was read, up to 5096b6b.

| Test | Change | Judgement |
| --- | --- | --- |
| `TestSite` in `ingest` (b665d74) | Any export that met damage was tried again | **Too loose, and it hid a bug.** The failing seeds had no flipped bits: a start counted a replaced record twice. b6785ef fixes that, and b3bbde9 retries only where a fault flipped bits. |
| The simulator's `ResultCheck` (d83c128) | A window may miss a source whose own silence kept its last batch back | Right, but one source could count twice and so excuse another. b3bbde9 counts each once. It still excuses a span of windows, where the manual has one. |
| The simulator's `SimulatedSource` (77858ff) | A dead probe counts as silent up to its receipt's `open_from` | Looser, and right: the site promised to wait for it there |
| `FoundBugsTest`, the refused sources | 330 sources really fill the index, where 30 mimicked it | Another workload, and right: the old one can't be told from an outage. Its author saw it fail without the rule. |
| `split.yaml` | The regions need not be split in turn. Both must be split 20 s sooner, with no pause and no window over 1.5 s. | Stricter. The manual allows one split in each region. |
| `merge.yaml`, new | It wants fewer slices than at the peak, where it first wanted one | Eased after it failed, to what the manual says. Its pattern would also let four or more slices pass. |
| `RecoveryTest` in `results`, a new case | The replica restarts after 8 s, not 5 | Stricter: only then does it need the wait that it tests |
| `SendScheduleTest`, `WorkerTest` | They expect the longer failover time, and the class for costly queries | As strict, for intended changes |

`NarrowCableTest` became stricter, with 90 s for 240 and 16 seeds for 4. So did the stand-ins' limit in `RecoveryTest`, and `PacingTest`. `limping.yaml` and the overlay's older tests are unchanged.
