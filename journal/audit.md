# The audit

The promises of the README, `docs/`, the requirements and the outside interface, the evidence for each, and every run. The auditors, both models,
wrote none of the product's code. Seeds were fresh. No scenario was changed. Two failed scenarios, `probe-churn` and `crash`, were each run once more on their commit under
other conditions, and all four runs are here. All runs shared one virtual machine with 32 cores, and each says how busy that was. [The run on separate machines](machines-audit.md) has its own record.

## Verdict

The final commit is **b8c8f47**, version 0.2.0. The full audit ran on **bb6e068**. The product differs in one place: `AtomicFile.publish` gives up if its
draft has gone, which fixes the crash below. A second auditor read that change and [repeated part of the audit](#the-repeat-on-b8c8f47).

- **Repeated on b8c8f47:** 16 of the outside checker's 18 scenarios, two lab scenarios, the seed that crashed and 681 fresh ones. No window was wrong, missing or
  repeated, and no batch was lost. **`crash` failed on timing,** on a saturated machine, and passed one more run alone. The rest passed at the first try.
- **Not repeated:** `lanternet` and `lanternet-faults`, `narrow`, the upgrades, `hardship`, `edges`, the bad networks, the other lab scenarios, the simulator's
  other sizes, and any measurement of delay on a quiet machine.

The rest of this verdict is for bb6e068, as is any run or figure that names no commit. The audit began on 855abe1, whose tests then failed, and those runs are listed too.

- **No run gave a wrong, missing or repeated window, or lost an acknowledged batch.**
- **The outside checker passed 17 of its 18 scenarios at the first try,** `chaos` on three seeds and both at full size among them. None was invalid.
- **`probe-churn` failed on a busy machine:** one silent probe held every console's windows for 11.6 s. It passed on a quieter one.
- **When relays really fill, routes flap and windows are late:** 37 changes in a minute, and up to 5.7 s. The docs now state that limit.
- **The simulator crashed a node** in one seed of 3,609, by a race between a checkpoint and a replica's removal. b8c8f47 fixes it.
- **The data of 79992af opens whole,** and a rolling upgrade under load made no window late.
- Three more lab scenarios failed. `migration-faults` and `loss-or-jam` met stated limits, and `full-relays` is too light to test what it means to.
- Earlier audits' faults "in mid-move" came just after the move. Two runs now strike during it, and passed.
- No existing JUnit test or simulator check was weakened. One new scenario was loosened while it was built, and one new test lets some seeds miss its limit.

[The failures](#the-failures) have the causes.

### Delay targets

For `anomalies`, in milliseconds, from a fault's start to 10 s after its end. Each is one run. Those on bb6e068 were alone on the machine, which was 10 to 15% busy.

| Scenario | Target p99 / worst | bb6e068 | | 855abe1 |
| --- | --- | --- | --- | --- |
| `healthy` | 216 / 296 | 225 / 237 | **p99 missed** | 210 / 215 |
| `lossy` | 246 / 496 | 257 / 280 | **p99 missed** | 388 / 411, 75% busy |
| `crash` | 296 / 496 | 206 / 222 | Met | |
| `pause` | 296 / 496 | 201 / 217 | Met | |
| `lagging-replica` | 296 / 496 | 233 / 234 | Met | |
| `ocean-cut` | 496 / 1,000 | 322 / 346 | Met | 389 / 404 |
| `dead-detour`, whole run | 496 / 1,000 | 296 / 317 | Met | 290 / 297 |
| `flapping` | 496 / 1,000 | 245 / 265 | Met | 223 / 238 |
| `harsh` | 99% within 2 s | 100% | Met | 100% |

Single runs can't tell whether the other differences between the two commits are more than noise. [At full size](#full-size), the healthy p99 and the receipts miss their targets.
The manual's fault-free figures of that time came from bb6e068, and were not measured again on a quiet machine.

## The repeat on b8c8f47

Each run in these tables was a first try, and **all shared the machine**. Seeds were fresh, but for the one that crashed. The first five ran two at a time, beside the test suite and the simulator. The others ran three at a time,
and each one's start filled all cores for 15 to 25 s while its neighbours were being timed. So these runs test the promises, and their delays can't be compared with
[the targets](#delay-targets), which several miss. The columns are [as below](#runs-of-the-outside-checker), but *Busy* covers the whole run, start and checks too.

| Scenario | Seed | Result | Bad | On time, % | p50 | p99 | Worst | Fault | Receipts, p99 | The checker's lag | Busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `smoke` | 910579075 | pass | 0 | 100.0 | 212 | 305 | 305 | 305 / 305 | 37 | 12 | 69% |
| `chaos` | 945948565 | pass | 0 | 52.68 | 1838 | 14669 | 14750 | 14669 / 14750 | 1972 | 51 | 75% |
| `site-restart` | 18042778 | pass | 0 | 33.05 | 7115 | 26165 | 26228 |  | 537 | 50 | 78% |
| `site-isolated` | 395331641 | pass | 0 | 46.87 | 3048 | 29829 | 29863 |  | 74 | 37 | 69% |
| `naive-probes` | 525129115 | pass | 0 | 91.66 | 231 | 3277 | 3317 |  | 80 | 92 | 65% |
| `crash` | 45351449 | **fail** (T1) | 0 | 99.09 | 275 | 1729 | 2464 | 2239 / 2464 | 288 | 81 | 58% |
| `pause` | 621555133 | pass | 0 | 98.88 | 263 | 2543 | 2615 | 380 / 399 | 127 | 60 | 65% |
| `lagging-replica` | 178383551 | pass | 0 | 100.0 | 275 | 1204 | 1369 | 466 / 578 | 214 | 88 | 67% |
| `flapping` | 498806802 | pass | 0 | 100.0 | 250 | 387 | 414 | 385 / 414 | 119 | 84 | 63% |
| `ocean-cut` | 933148879 | pass | 0 | 100.0 | 288 | 904 | 1072 | 449 / 457 | 115 | 74 | 68% |
| `dead-detour` | 998765426 | pass | 0 | 100.0 | 294 | 572 | 635 | 330 / 330 | 127 | 85 | 69% |
| `healthy` | 215872775 | pass | 0 | 100.0 | 239 | 901 | 930 | 901 / 930 | 164 | 112 | 69% |
| `harsh` | 919805039 | pass | 0 | 100.0 | 388 | 832 | 1015 | 467 / 472 | 155 | 64 | 71% |
| `lossy` | 6981743 | pass | 0 | 100.0 | 260 | 550 | 592 | 550 / 592 | 155 | 54 | 69% |
| `probe-churn` | 506568978 | pass | 0 | 100.0 | 659 | 727 | 738 | 727 / 738 | 39 | 37 | 58% |
| `disk-loss` | 112494557 | pass | 0 | 100.0 | 194 | 260 | 286 | 233 / 235 | 45 | 40 | 42% |

| Other run | Seed | Result | Busy |
| --- | --- | --- | --- |
| `migration-hedging-midmove` | 88958467 | pass: 270 answers, none bad, 100% on time, p99 156 ms, worst 165 | 38% |
| `queries-faults` | 176364339 | pass: 373 answers, none bad, 100% on time, p99 649 ms, worst 971 | 35% |
| The simulator's seed that crashed, with the same options | 307827567 | pass | 85% |
| The simulator, with its defaults, at idle priority | From 273024009 | 681 passed, and none failed | 69% |

**`crash` failed T1,** with 98.7% of the timed windows on time against 99%, and 97.4% for `worst_prefixes`. For `anomalies` that is one window, at 34 s, which took up to 2.5 s.
A node was restarting then, and another run's start kept the machine 100% busy from 26 to 50 s. That restart took 8.9 s, and the two other single ones under 2 s.
The likely cause is the lack of spare CPU, which is [a stated limit](../docs/guarantees.md#time). The scenario saves no checkpoint, so it doesn't reach the changed code.

To test that cause, the same seed ran once more, alone, on a machine that was 16% busy after the warm-up. It passed, with nothing bad and every window on time: p50 191, p99 285,
worst 710, and 234 / 263 under faults. Its first two kills hit other nodes, so it is no exact replay, and it does not cancel the failure.

### The fix

**It is right, and no other disk operation can stop a node in this way,** as far as reading the code shows. The check and the rename run in one turn of
the node's loop, as the deletion does, so nothing comes between them. The other users of `AtomicFile` keep the catalog's files, which nothing deletes.
The race has been seen only in the simulator. No run with real processes has aimed at it.

| Operation under way when the directory is deleted | What happens |
| --- | --- |
| The rename of a checkpoint's draft | It is given up, and the checkpoint isn't counted. This is the product's only `Disk.rename`. |
| A sync of a file and its directories | The file is still open, and `DataDirectory` allows for a directory that has gone. |
| A read of stored windows, on another thread | It keeps its file open. |
| Later writes, syncs and deletions of stored windows, or of a dropped query's results | The store is closed first, and then holds nothing and takes nothing. Deleting a missing file is no error. |
| A checkpoint that still waits for its windows' sync, or behind another write | **It is written, and makes the directory again.** The stray file stays until the node next loses a replica, or restarts. If the replica returns first, it finds a true checkpoint without the frames before it, as after damage to those frames. |

## Promises and their evidence

Codes such as R1 are the outside checker's. It judges them from what clients sent and got back. Other names are its scenarios,
[the audit's own runs](#the-audits-own-runs), or [the network scenarios](#bad-networks). "Tests only" means that this audit has no record of real
processes; [guarantees](../docs/guarantees.md) names the tests, and every test that `docs/` names exists.

### Results

| Promise | Evidence |
| --- | --- |
| Every window equals a fault-free run's | R1. The lab, against DuckDB. `hardship`, against the receipts. |
| In order, once, with no gap, across resumes; delayed windows arrive | R2, R3, R4 |
| `late` and `stale` are true; a status comes each second | R5, R6, R7 |
| `missing_sources` is true | R8, `edges` |
| `from=W` replays; an expired window gets 410 | R9, `hardship`. Expiry in `edges`, after 60 s: the default of 24 hours was not waited for. |
| An unreachable input delays results, and nothing is invented | `site-isolated`, `site-restart`, `heal` |
| `waiting_for` and `why-stale` name the site | `edges`, `suspend-faults` |
| All consoles agree on where a query or its sites change; windows name the sites left out | `queries-faults`, `suspend-faults`, `suspend-forced`, `blackout`, `upgrade-stop` |
| So do the consoles of a site that is cut off and then suspended | `suspend-doubt`, with a one-way cut |
| A suspension that can't be proved safe is refused | `suspend-doubt`, where a console node fails in the stall's first 6 s |
| A console node that fails later in the stall holds no suspension up | `suspend-faults` |
| A drop goes through while a console site is out of reach | `suspend-doubt` |
| A query can start in the past | `queries-faults` |
| All nodes can die at once, and a disk of each trio be lost, without a gap | `blackout` |
| A query that passes a limit is stopped, and no other | `queries-faults` |
| A stage that outgrows its node is split, and its query goes on | `surge` |
| Any order or split gives the same bytes; no row stops a query | R1 for Lanternet's queries, with values at the filter's edges. `edges`, for a zero divisor and an overflow. Otherwise tests only. |
| Replicas that disagree stop their query; a stopped query's windows stay readable; `LATEST` tables recover | Tests only |

### Batches

| Promise | Evidence |
| --- | --- |
| A valid batch is saved, and a repeat gets the same receipt | S1, S2 |
| A source that tries another node within 5 s is never late | S3, for sources that hedge or that move on for good. `hardship`, for those that return together to their first node. [The stated exceptions](../docs/guarantees.md#late-rows) were not provoked. |
| A receipt means two synced copies | S4 shows two machines. A killed process loses nothing that it wrote, so the sync needs power loss, [on separate machines](machines-audit.md). |
| Nothing acknowledged is lost; the export has each batch once | S5 and S6, with kept, empty and old disks. `hardship` compares every row. |
| Bad rows are listed; a 4xx saves nothing | S7, for 400, 409, 413 and 422. `edges`, for 404, 415, 421, 431, and JSON nested 100,000 deep. |
| A site waits `grace`, `failover_grace` and `outage_grace`, and no longer | `edges`. **The last is over a second longer than its setting:** see [the failures](#the-failures). |
| `last` and `site release` end the wait | `edges`, `probe-churn` |
| A probe's wrong clock hurts nobody else | S7, `probe-churn` |
| One node's wrong clock changes no result | `hardship`, an hour ahead and an hour behind |
| Torn and damaged files are mended from peers | `hardship`. It spares the file `owner`, without which a node refuses to start. |
| A full disk refuses batches, and recovers unaided | `hardship` |
| 4,000 probes connect at once; overload gets 429 with `Retry-After` | `hardship` |
| Garbage datagrams are counted and dropped | `hardship`. Forged and replayed ones: tests only. |
| Several trios at a site; a trio member can be replaced | `trio-faults`, `trio-faults-midmove` |
| A site with too few nodes borrows others | `full-relays`, with one node a site and no crash |
| 408, and the limits on connections, pipelining and exports | Tests only |

### Time and size

| Promise | Evidence |
| --- | --- |
| With one cut or one crash for each stage, 99% of windows arrive within 2 s | T1. Two stated exceptions showed: probes that use one node at a time, in `naive-probes` and `migration-faults`, and a starved node, in `probe-churn`. |
| Site mates stand in for a stage's dead replicas within about 2 s | The last phases of `crash` and `pause`, if they hit both replicas. The checker can't aim at them. |
| A move or a rolling restart makes no window late | `migration-hedging-midmove`, `rolling-faults` |
| A dead replica is replaced within 15 s, unless its stage waits for a site; results flow without a catalog majority; a split for heat makes no window late; a limping node is emptied | `repair`, `no-quorum`, `split`, `limping` |
| Detours go round one-way cuts, cuts between two machines, slow paths, lost large packets and dead detours, through two relays if need be | `one-way`, `two-machines`, `slow-path`, `large-packets`, `dead-detour`, `two-relays` |
| A cut doesn't overload the detours; a full relay refuses | `ocean-cut`, `herd`. In `fuller-relays` they refused, but **flows did not settle**. |
| Catching up doesn't hurt the healthy path | `lagging-replica`, `flood` |
| Random loss draws repair symbols, and a full queue draws none | `lossy`, `bursts`, `loss-or-jam`. **The last missed its limit on bytes.** |
| At most four route changes a minute, unless a relay refuses | `flapping`, `equal-relays`, `bursts`, by the nodes' own count |
| Memory doesn't grow with a replica's lag | The largest resident size in `lagging-replica`. For the live heap, see [the author's runs](frames-and-duplicates.md). |
| 60 sites and 400,000 measurements a second | [Full size](#full-size), and [separate machines](machines-audit.md) |
| A console that stops reading holds up nobody | Two consoles of `healthy` read for 1 s in 15 |
| When all links narrow to 1.3 times their traffic, results are up to 5 s late | `narrow`, [an author's scenario](../experiments/overlay/narrow.json) for the outside checker: up to 3.3 s for `worst_prefixes`, late for the first 9 s and once more |
| Measurements per CPU-second, the largest load, and the figures of other systems | Not checked |

### Upgrades, access and the manual

| Promise | Evidence |
| --- | --- |
| The data of 79992af opens whole | `upgrade-stop`. In `hardship`, every node then replays the old windows and exports the old batches, and a revocation survives. |
| Old and new nodes can share a cluster | `upgrade-rolling`. No site is suspended while it is mixed. |
| Requests need a token of the right role; errors are JSON | A1, A2. `edges`, for all four roles at seven calls, and `--site`. |
| One command starts a node on any disk | N1 |
| Expiry and revocation end a stream; a new certificate and a new secret need no stop | `edges` |
| The agent's rows count once with a node down, and it takes `--ca` | `edges`, with JSON lines. Its other formats: tests only. |
| `clock-wrong` needs three reports in a row | Tests only. `hardship` sees the trio's own warning. |
| The operator's commands | `status`, `why-stale`, `routes`, `ok-to-stop`, `query`, `revoke`, `catalog backup`, `site suspend`, `resume` and `release`, and `nodes add`, `drain`, `replace` and `remove` |
| The README's two commands, and the manual's examples | Not repeated here. See [the manual's runs](manual.md). |
| SQL beyond these runs' queries; `braid run`; the web console, cookies, proxies, Alertmanager, the Java client and RIS Live; `site add`, `catalog restore` and `recover` | Tests only, or the authors' scenarios |

## Runs of the outside checker

15 sites, 45 nodes and 100,000 measurements a second, except in `smoke` and at full size. The runs from `ocean-cut` to `lanternet-faults` had the machine
to themselves on bb6e068, and the second `probe-churn` all but two cores. The others on bb6e068 shared it with lab runs, and mostly with a
second run and the simulator. *Bad* counts wrong, missing and repeated
windows and lost batches. Delays are in milliseconds, for `anomalies`, with a floor of 146 to 150, or 291 in `harsh`. The first four figures cover the whole run,
and many scenarios hold windows up on purpose. *Fault* is p99 and the worst over the timed windows from a fault's start to 10 s after its
end. *Busy* is the whole machine's mean CPU use after the warm-up.

| Commit | Scenario | Seed | Result | Bad | On time, % | p50 | p99 | Worst | Fault | Receipts, p99 | Busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 855abe1 | `ocean-cut` | 773014798 | pass | 0 | 100.0 | 194 | 1350 | 1691 | 389 / 404 | 15 | 10% |
| 855abe1 | `flapping` | 270320799 | pass | 0 | 100.0 | 182 | 223 | 238 | 223 / 238 | 18 | 11% |
| 855abe1 | `dead-detour` | 698117537 | pass | 0 | 100.0 | 181 | 290 | 297 | 191 / 191 | 14 | 10% |
| 855abe1 | `harsh` | 433572724 | pass | 0 | 100.0 | 340 | 394 | 413 | 393 / 413 | 36 | 26% |
| 855abe1 | `healthy` | 593078021 | pass | 0 | 100.0 | 178 | 210 | 215 | 210 / 215 | 16 | 9% |
| 855abe1 | `lossy` | 571524262 | pass | 0 | 100.0 | 233 | 388 | 411 | 388 / 411 | 88 | 75% |
| bb6e068 | `chaos` | 63292948 | pass | 0 | 62.22 | 298 | 12935 | 14082 | 12935 / 14082 | 320 | 64% |
| bb6e068 | `disk-loss` | 383234768 | pass | 0 | 100.0 | 196 | 254 | 270 | 232 / 235 | 41 | 34% |
| bb6e068 | `ocean-cut` | 777019734 | pass | 0 | 100.0 | 200 | 1198 | 1657 | 322 / 346 | 18 | 12% |
| bb6e068 | `flapping` | 322006319 | pass | 0 | 100.0 | 183 | 245 | 265 | 245 / 265 | 19 | 11% |
| bb6e068 | `dead-detour` | 475376806 | pass | 0 | 100.0 | 187 | 296 | 317 | 197 / 197 | 20 | 12% |
| bb6e068 | `harsh` | 400340520 | pass | 0 | 100.0 | 340 | 393 | 417 | 360 / 362 | 17 | 11% |
| bb6e068 | `healthy` | 590876667 | pass | 0 | 100.0 | 180 | 225 | 237 | 225 / 237 | 17 | 10% |
| bb6e068 | `lossy` | 256045140 | pass | 0 | 100.0 | 192 | 257 | 280 | 257 / 280 | 21 | 12% |
| bb6e068 | `crash` | 641382219 | pass | 0 | 100.0 | 185 | 922 | 1922 | 206 / 222 | 31 | 15% |
| bb6e068 | `pause` | 169016397 | pass | 0 | 98.88 | 183 | 2266 | 2394 | 201 / 217 | 20 | 12% |
| bb6e068 | `lagging-replica` | 571492621 | pass | 0 | 100.0 | 188 | 363 | 857 | 233 / 234 | 20 | 11% |
| bb6e068 | `lanternet` | 285087725 | pass | 0 | 100.0 | 272 | 537 | 547 | 537 / 547 | 87 | 36% |
| bb6e068 | `lanternet-faults` | 273448226 | pass | 0 | 82.24 | 283 | 13330 | 19938 | 312 / 325 | 1004 | 51% |
| bb6e068 | `site-restart` | 458815892 | pass | 0 | 48.05 | 2291 | 19701 | 19745 |  | 191 | 74% |
| bb6e068 | `chaos` | 229447081 | pass | 0 | 56.11 | 1593 | 18915 | 23915 | 18915 / 23915 | 574 | 79% |
| bb6e068 | `naive-probes` | 303275591 | pass | 0 | 90.0 | 345 | 3216 | 3286 |  | 180 | 75% |
| bb6e068 | `site-isolated` | 562708657 | pass | 0 | 44.28 | 3514 | 30090 | 30319 |  | 289 | 79% |
| bb6e068 | `chaos` | 601386429 | pass | 0 | 45.04 | 2765 | 19065 | 19138 | 19065 / 19138 | 1594 | 84% |
| bb6e068 | `probe-churn` | 570412929 | **fail** (T1) | 0 | 83.33 | 736 | 11737 | 11818 | 11737 / 11818 | 126 | 78% |
| bb6e068 | `smoke` | 640559744 | pass | 0 | 100.0 | 194 | 284 | 284 | 284 / 284 | 27 | 42% |
| bb6e068 | `narrow` | 668725791 | pass | 0 | 99.89 | 276 | 1348 | 2039 |  | 53 | 50% |
| bb6e068 | `probe-churn` | 489770816 | pass | 0 | 100.0 | 641 | 801 | 865 | 801 / 865 | 14 | 27% |

The worst window of each query on bb6e068, by phase. A dagger marks a phase with no timing demanded.

| Scenario | Phase | Seconds | `anomalies` | `region_health` | `worst_prefixes` | Busiest second |
| --- | --- | --- | --- | --- | --- | --- |
| `ocean-cut` | Before any fault | 0 to 10 | 206 | 202 | 300 | 14% |
| `ocean-cut` | Cut, caps of 2.5 times | 10 to 51 | 346 | 337 | 894 | 14% |
| `ocean-cut` | Cut, caps of 1.25 times † | 53 to 90 | 1657 | 1069 | 1810 | 14% |
| `flapping` | Both ways | 4 to 35 | 199 | 197 | 336 | 14% |
| `flapping` | One way | 35 to 60 | 265 | 252 | 348 | 13% |
| `dead-detour` | Both ways | 8 to 45 | 317 | 317 | 352 | 15% |
| `dead-detour` | One way | 45 to 70 | 289 | 288 | 370 | 14% |
| `harsh` | The cut | 8 to 38 | 361 | 361 | 649 | 12% |
| `harsh` | The crash | 42 to 62 | 362 | 383 | 766 | 17% |
| `healthy` | All | 0 to 60 | 237 | 236 | 342 | 13% |
| `lossy` | All | 0 to 60 | 280 | 275 | 366 | 15% |
| `crash` | One fault at a time | 3 to 66 | 222 | 219 | 349 | 22% |
| `crash` | A node at every site † | 68 to 98 | 1922 | 913 | 2264 | 96% |
| `pause` | One fault at a time | 3 to 53 | 217 | 205 | 640 | 15% |
| `pause` | Several nodes † | 55 to 80 | 2394 | 226 | 1760 | 36% |
| `lagging-replica` | One node, caps of 4 times | 10 to 63 | 261 | 226 | 637 | 14% |
| `lagging-replica` | Five nodes, caps of 2 times † | 65 to 105 | 857 | 419 | 1663 | 23% |
| `lanternet` | All but the last window | 0 to 59 | 319 | 317 | 413 | 46% |
| `lanternet` | The last window | 59 to 60 | 547 | 553 | 613 | 38% |
| `lanternet-faults` | One fault at a time | 0 to 80 | 325 | 319 | 458 | 47% |
| `lanternet-faults` | A node killed at every site † | 82 to 92 | 318 | 327 | 1322 | 62% |
| `lanternet-faults` | Those 60 restart † | 92 to 108 | 19938 | 19993 | 19876 | 100% |
| `lanternet-faults` | A site isolated for 10 s † | 108 to 130 | 10081 | 9999 | 9903 | 100% |

### Full size

60 sites, 180 nodes, 400,000 measurements a second and 200 consoles, with a floor of 149 ms. Each ran once on bb6e068, alone on the machine. Neither had a
retrying source late.

| | Target | `lanternet` | `lanternet-faults` |
| --- | --- | --- | --- |
| On time | 99% | 100% | 100% in the timed 80 s, and 82% overall |
| p50 | | 272 | 283 |
| p99 / worst | 249 for a healthy p99, 1,000 for the worst under faults | **537** / 547 | 312 / 325 under single faults |
| Receipts, p99 | 15 | **87** | 1,004 |
| Cores used by all nodes | 12 | 8.3 | 12.6 |
| Memory of the largest node, MiB | 400 | 274 | 277 |
| Traffic between regions, Mbit/s | 20 | 9.4 | 14.4 |
| The checker's worst lag | | 253 | 272 |

The p99 of `lanternet` is its last window, when all sources stop. No other took over 319 ms. In `lanternet-faults`, restarting 60 nodes at once
saturated the machine, and windows were up to 20 s late.

## The audit's own runs

The files are in [checks/audit](../checks/audit/README.md). The first six scenarios have 12 nodes and 20,000 measurements a second, and
demand 99% of windows on time or more. The others have 7 to 9 nodes and 9,000 a second, and only note slowness. The share on time leaves out
spans that a scenario excuses. Here *Busy* covers the whole run, start and checks too. Names not listed first are from [scenarios/](../scenarios).

| Scenario | What happens |
| --- | --- |
| `migration-faults` | A node is drained, then killed and emptied. Another is drained, and its twin frozen. |
| `queries-faults` | A kill after a query's creation, an emptied disk after a start in the past, the placer killed after a replacement, and a cut across the drop |
| `suspend-faults` | A site is cut off. The placer is killed as the suspension is asked for, and a console node loses its disk just after the resume. |
| `rolling-faults` | Every node restarts in turn, with one ocean link cut for 60 s and another losing 5% for 120 s |
| `migration-hedging`, `suspend-forced` | `migration-faults` with no naive probes, and `suspend-faults` with `--force` |
| `suspend-doubt` | A console site is cut off and another's node loses its disk, so a suspension is refused. Then a one-way cut, a suspension and a drop. |
| `blackout` | Every node is killed just after a query is replaced. One disk at each site comes back empty or old. |
| `trio-faults` | At a site with two trios, a member is replaced, and its successor killed and emptied |
| `…-midmove` | The same file, with the fault a second into the move. Without that, it comes just after the move: see [the failures](#the-failures). |
| `upgrade-stop` | Nodes of 79992af are all killed, with a site suspended, and start as the new code |
| `upgrade-rolling` | They are upgraded one at a time, and a query is replaced while the cluster is mixed |

| Commit | Scenario | Seed | Result | Answers checked | Bad | On time, % | p99 | Worst | The lab's lag | Busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 855abe1 | `upgrade-stop` | 1152731154 | pass | 354 | 0 | 93.75 | 5983 | 6111 | 20 | 46% |
| bb6e068 | `upgrade-rolling` | 816899298 | pass | 714 | 0 | 100.00 | 656 | 985 | 38 | 60% |
| bb6e068 | `upgrade-stop` | 2079607608 | pass | 354 | 0 | 90.00 | 8343 | 8479 | 48 | 68% |
| bb6e068 | `blackout` | 1671546316 | pass | 314 | 0 | 92.86 | 6471 | 6563 | 32 | 44% |
| bb6e068 | `suspend-doubt` | 416893009 | pass | 345 | 0 | 59.80 | 27151 | 28127 | 23 | 21% |
| bb6e068 | `trio-faults` | 1897362631 | pass | 255 | 0 | 100.00 | 117 | 117 | 14 | 19% |
| bb6e068 | `rolling-faults` | 258104036 | pass | 435 | 0 | 100.00 | 1413 | 1492 | 61 | 80% |
| bb6e068 | `suspend-faults` | 888827946 | pass | 315 | 0 | 100.00 | 17535 | 17823 | 66 | 80% |
| bb6e068 | `migration-faults` | 1422680833 | **fail** | 270 | 0 | 97.33 | 3129 | 3161 | 46 | 77% |
| bb6e068 | `queries-faults` | 1147089924 | pass | 378 | 0 | 100.00 | 838 | 1090 | 80 | 83% |
| bb6e068 | `suspend-forced` | 511379826 | pass | 315 | 0 | 100.00 | 16591 | 16687 | 53 | 75% |
| bb6e068 | `migration-hedging` | 1197175417 | pass | 270 | 0 | 100.00 | 241 | 295 | 59 | 71% |
| bb6e068 | `trio-faults-midmove` | 106884386 | pass | 255 | 0 | 100.00 | 85 | 85 | 15 | 59% |
| bb6e068 | `migration-hedging-midmove` | 276878205 | pass | 270 | 0 | 100.00 | 181 | 187 | 31 | 60% |
| bb6e068 | `repair` | 45613285 | pass | 315 | 0 | 100.00 | 209 | 219 | 26 | 49% |
| bb6e068 | `no-quorum` | 1432055442 | pass | 285 | 0 | 100.00 | 220 | 222 | 25 | 50% |
| bb6e068 | `limping` | 711990770 | pass | 255 | 0 | 100.00 | 283 | 284 | 23 | 48% |
| bb6e068 | `split` | 404789049 | pass | 115 | 0 | 100.00 | 147 | 155 | 26 | 52% |
| bb6e068 | `surge` | 1796753430 | pass | 260 | 0 | 98.33 | 2257 | 2379 | 31 | 21% |

Two scripts have their own probes and consoles. `hardship` takes one trio from 79992af through an upgrade, then every file of a node torn and
damaged, a full disk, wrong clocks, crowds of probes and garbage datagrams. `edges` tries the graces, refusals, tokens, expiry and TLS on two sites.

| Commit | Script | Result |
| --- | --- | --- |
| 855abe1 | `hardship` 8381111 | All held, with 7,833 batches |
| 855abe1 | `edges` | **Failed** one check of 35: `outage_grace` of 8 s took 9,398 ms |
| bb6e068 | `hardship` 629622011 | All held, with 7,914 batches. All 4,000 probes that came at once were served. Of 40 batches of 3 MB, 21 got 429 and were saved when sent again. |
| bb6e068 | `edges` | **Failed** the same check, at 9,406 ms. `grace` of 500 ms took 528, and `failover_grace` of 4 s took 4,155. |

### Bad networks

These are the authors' scenarios in [scenarios/network](../scenarios/network), whose files give their limits.

| Commit | Scenario | Seed | Result | Answers checked | Bad | On time, % | p99 | Worst | The lab's lag | Busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bb6e068 | `flood` | 1702256196 | pass | 450 | 0 | 100.00 | 238 | 661 | 23 | 4% |
| bb6e068 | `herd` | 696082699 | pass | 4,500 | 0 | 100.00 | 278 | 288 | 19 | 17% |
| bb6e068 | `full-relays` | 1815465263 | **fail** | 27 | 0 | 100.00 | 472 | 472 | 16 | 12% |
| bb6e068 | `flapping` | 1306573481 | pass | 330 | 0 | 100.00 | 207 | 209 | 26 | 50% |
| bb6e068 | `equal-relays` | 253833773 | pass | 285 | 0 | 100.00 | 350 | 391 | 20 | 47% |
| bb6e068 | `loss-or-jam` | 1277395501 | **fail** | 270 | 0 | 100.00 | 222 | 225 | 28 | 50% |
| bb6e068 | `slow-path` | 863341723 | pass | 270 | 0 | 100.00 | 211 | 213 | 22 | 49% |
| bb6e068 | `one-way` | 443784958 | pass | 249 | 0 | 100.00 | 206 | 207 | 20 | 49% |
| bb6e068 | `bursts` | 1963529576 | pass | 240 | 0 | 100.00 | 497 | 511 | 20 | 48% |
| bb6e068 | `two-machines` | 317625949 | pass | 210 | 0 | 100.00 | 207 | 207 | 20 | 51% |
| bb6e068 | `heal` | 348305420 | pass | 195 | 0 | 100.00 | 29599 | 29599 | 19 | 50% |
| bb6e068 | `dead-detour` | 844550136 | pass | 180 | 0 | 100.00 | 783 | 783 | 25 | 46% |
| bb6e068 | `large-packets` | 1946993311 | pass | 180 | 0 | 100.00 | 197 | 197 | 21 | 45% |
| bb6e068 | `two-relays` | 289551853 | pass | 165 | 0 | 100.00 | 1238 | 1239 | 24 | 23% |
| bb6e068 | `fuller-relays` | 247255396 | **fail** | 27 | 0 | 100.00 | 615 | 615 | 23 | 16% |

`flood`, `herd` and `full-relays` had the machine to themselves. In `flood`, p99 was 213 ms under the cap and 215 during the catch-up, against a rise of 25 allowed.
In `herd`, 673 streams took detours over nine relays, and the busiest had 16%. `fuller-relays` is the audit's own. The figures of it and of `full-relays`
are for `region_health`, whose small frames stayed on time. `heal` holds windows for 30 s on purpose.

### The simulator

Each batch ran consecutive seeds from a random first one. The defaults are 2 to 5 sites and two storms of 15 s.

| Commit | Options | First seeds | Passed | Failed |
| --- | --- | --- | --- | --- |
| 855abe1 | Defaults | 163326537, 855724932, 111324922, 61376711, 820957415, 639850661, 456826125, 192845591, 795004695, 440192236, 452137465, 246220637, 48237299, 794249423, 640015110, 240616626, 803648415, 778962859, 760211475, 75788584, 734911171, 364631560, 182418119, 801623513, 711502003, 533286429, 789193529, 187872390, 588516297, 531407489, 632654777, 531772855 | 3,570 | 1 |
| bb6e068 | Defaults | 797020195, 307827395 | 1,442 | 1 |
| bb6e068 | `--sites 2 --storms 1` | 524429116 | 2,003 | 0 |
| bb6e068 | `--sites 12` | 727485937 | 163 | 0 |

## The failures

No compared answer was wrong in any of these. They are on bb6e068, unless they say otherwise.

| Run | Cause | Outcome |
| --- | --- | --- |
| `probe-churn` 570412929: 83% on time, against 99% | **The product, on a machine that was 78% busy.** With no node down, one site held a window for 11.6 s for one silent probe, so ten windows were late. That is `failover_grace` in place of `grace`. Probably a member took its own strain for a failure, as [ingest](../docs/internals/ingest.md#how-long-a-window-waits) describes. The logs don't say which rule applied. | [Guarantees](../docs/guarantees.md#time) now state the limit. A second run, 489770816, passed on a machine that was 27% busy. It does not cancel the first. |
| `migration-faults` 1422680833: 97.3% on time, against 99% | Two windows missed the deadline when a node froze, the worst at 3.3 s. A tenth of the probes wait 3 s on one node, and their site waits for them. | A stated limit. `migration-hedging` has no such probes, and passed. |
| `edges`, on both commits | The wait for a site's vanished sources was 1.4 s longer than `outage_grace`. One second is deliberate, and the rest was not traced. | The manual now states the second. The check is unchanged, and so still fails. For the stated wait, the same 700 ms of slack would be as strict. |
| `full-relays` 1815465263 | No byte was refused, so the scenario lacked its evidence. Every window was on time. The load is too light: the busiest relay carried roughly 3.5 MB/s of its 4. | `fuller-relays` has half as much load again, and the same limits. |
| `fuller-relays` 247255396 | **The product, on a quiet machine.** About 8 MB/s was cut, and three relays could carry 4 MB/s each. They refused 228 MB, and flows hopped between them: one made **37 route changes in a minute**. Six of twelve queries had late windows, one of them 35%, the worst at 5.7 s. `routes` gave a failed detour as every reason, so its step failed too. | Not fixed, and now [a stated limit](../docs/internals/overlay.md#limits). No run shows refused flows settling elsewhere. |
| `loss-or-jam` 1277395501 | The capped cable was offered 1.36 times its usual bytes, against 1.1. Its other limits held, and no window was late. | [A stated limit](../docs/internals/overlay.md#limits) of short queues |
| Simulator seed 307827567: a node crashed | **The product.** A replica with a `LATEST` table was unassigned while its checkpoint was being synced. Its files were deleted, and `AtomicFile.publish` then renamed a draft that had gone. Added logging confirmed that order. By the code, a real node would stop itself. The removal must fall within that sync, which comes once a minute. Lanternet's three queries have no checkpoints. 79992af has the same code. | **Fixed in b8c8f47:** `publish` gives up if its draft has gone. The seed passes there, and [the fix](#the-fix) was read. |
| Simulator seed 803648494, on 855abe1: `gave-up-wrongly` | **The check is wrong.** A silent source still held its `last` batch, which ended before its new site's first window. The site truthfully gave up on it there. The check wants a late receipt for that window, and the source had no batch in it. | Unchanged. As strict would be to count too a source whose `last` batch was first sent after the window had ended. |
| `migration-faults`, `migration-hedging` and `trio-faults`, in every audit so far | **Our mistake: their faults never struck in mid-move.** The commands wait until the node is empty, and the next step waits for them. | The launcher `midmove` returns early. With it, the last two passed. |

## Tests that their authors changed

These changed after 79992af, and were judged from their history. [The second reading](assumptions.md#fault-tests-that-changed) judges earlier ones.

| Change | Verdict |
| --- | --- |
| JUnit tests, and the simulator's checks | **None is weaker.** The changes add cases, or follow a move of code. `SuspensionTest` now has a console at every node, ingest's model has one more rule and one more invariant, and `ArchitectureTest` forbids more. |
| `NarrowCableTest` failed at 855abe1: a catch-up raised the worst delay by 32 ms, against 25 | **As strict.** The product was changed, and the seed and the limit were not. |
| `andThatIsNoLuckOfTheSeed`, new, runs 15 more seeds of it | **It shows that the 25 ms is usual, not certain.** Four of the 15 may exceed it. **Stricter since b8c8f47:** none may exceed 150 ms, where any amount passed before. Two exceed 25, with rises of 38 and 60 ms, so the bound is loose. It holds for these seeds only: [the docs](../docs/internals/overlay.md#limits) give up to 350 ms. |
| `itsFilesMayBeDeletedAtAnyMomentOfAWrite`, new in b8c8f47 | **Sound.** With bb6e068's `AtomicFile` it fails, with the simulator's exception. It demands that both writes are answered and that no older value is left. It doesn't demand that a write which was given up answers false, and it covers only the virtual disk. |
| `HeadwayTest`, `UrgencyTest`, `ShortQueueTest` and the test of `clock-wrong` in `OperationsTest` | **New, and sound.** The last checks both that a delayed report raises nothing and that a wrong clock still does. |
| `crash` lost its freeze, which became `pause` | **Stricter in one way, narrower in another.** All three nodes now freeze and every window is demanded, but no probe is naive. The case that failed is a stated limit, and `migration-faults` still covers it. |
| `flood`, new, was loosened after failed runs: the laggard gets 190 s, not 143, the cap's first 8 s are excused, and a second freeze is gone | **The limit of 25 ms is intact,** over a longer span. But that the laggard has caught up is now the cluster's own word, where it had to serve alone. That freeze made windows take 4 s. It is a stated limit, and no scenario holds it. |
| `loss-or-jam`, new, was reworked twice | **Fair, and no easier.** The limits of 1.1 and 1% stayed, and it gained a limit on the onset and a demand for dropped packets. The cap follows the traffic, where it was 2 Mbit/s. But it counts only the capped cable, so bytes that spill onto detours are no longer limited, and moving off the cable lowers its ratio. |
| `full-relays`, new, had two relay sites exchanged | **No limit changed.** It asks only for one refused byte, and for every window on time. It doesn't hold that refused flows find room without flapping. |
| `one-way`, new, had its two cuts swapped after a failed run | **The limits are the same, and one case is gone:** the data's return to the direct path soon after an earlier cut, which the allowance of route changes delays. |
| `herd`, `surge`, `noisy` | **Stricter, or the same.** `herd` demands every window and has limits on its relays. `surge` compares 130 windows, not 5. `noisy` has the same 30 faults in fewer lines. |

## Earlier runs

### On 6c9b9df

An audit of this earlier candidate was cut short, and its records were lost, so these results are as reported, most without seeds.

| Result | Runs |
| --- | --- |
| Passed | `chaos` on one seed, `site-restart`, both upgrades, `blackout`, `queries-faults`, `suspend-doubt`, `suspend-faults`, `hardship` |
| **Invalid** | `chaos` 527339941, on an overloaded machine |
| **Failed** | `migration-faults` 1459958099, on timing only: 2.65 s, with naive probes at a frozen node |
| Passed, run by an author (fault p99 / worst) | `healthy` 108915590: 209 / 220; `lossy` 364679647: 222 / 233; `pause` 720940767: 201 / 209; `crash` 302316217: 195 / 200; `lagging-replica` 410979577: 206 / 230; `probe-churn` 119378694: 689 / 696 |

### Between 855abe1 and bb6e068

An author ran `flood` on 532d57a with seeds 424006869 and 1435216997. **Both failed**, with exact answers and no rise in p99, because the laggard had not caught up
after 190 s. That led to bb6e068. [Narrow cables](narrow-cables.md) and [bad networks](real-networks.md) have the authors' other runs.

### The second audit

It ended at ba60e33, just before 79992af. The full record is this file at 79992af. No run gave a wrong, missing or repeated window, or lost an
acknowledged batch. The outside checker passed `chaos` on ten seeds and all its other scenarios, on a machine that was mostly 70 to 97% busy.
`healthy`, `lossy`, `pause` and `lagging-replica` missed their p99 targets there. Of 22 lab runs, seven failed, with exact answers.

| Failed run | Cause | Outcome |
| --- | --- | --- |
| `hardship` 398629004 at 8b53b0d | **The product.** Probes that went back to their restarting node were late in four windows. | a0db185 and 43c8b19 wait for them. |
| `hardship` 682471071 at 8b53b0d, stopped | Our script damaged the file `owner`, and the node rightly refused to start. | The script spares that file. |
| `suspend-faults` 2032194212 at f985248, and 1597667739 at ba60e33 | The product, by design. A console node had restarted, so the suspension was refused and windows waited 40 s. | Since 0155e3f its site mates vouch for it. |
| `migration-faults` 563473202 at f985248, and 682535464 at ba60e33 | Naive probes waited 3 s on a frozen node, and their site waited for them. | A stated limit |
| `upgrade-rolling` 1327965616 at 8b53b0d, and 1314085495 at 091b5a4 | At idle priority on a saturated machine, the input ended before the restarts did. | It passed at normal priority, on ba60e33. |
| `blackout` 835666779 at ba60e33 | Probably the machine: at a load average of 150, the cluster fell 13 s behind. | Not repeated then |

It also found that `smoke` had slowed from a median of 178 ms to 302, that `bad-placement`'s limit had been raised from 163 to 179 ms after a failure, with a real
reason, and that `aStarvedTrioAddsNothingToItsSourcesRepeats` had a margin of 10% where 3% would do. `wantsFollowTheSubscribersAndEndWithThem` had stopped covering small
frames, which have since got a test of their own. Two starts of the upgrades failed on our own launcher, and one pass of `suspend-doubt` tested nothing, by our mistake.

### The first audit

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
