# Bad networks, on real processes

Most of the overlay's faults had been seen only in its virtual world. `scenarios/network/` has each as a lab scenario that fails when
the demand is missed. Every figure is one run, on a 32-core machine that other work kept 28 to 97% busy, with a load average between 15
and 270. Delays are in ms, for `anomalies` unless said. Every compared answer was exact in every run, the failed ones too.

## Making a fault matter

With one site a region, the placer puts a region's second replica in another region. So a cut between two regions has a way round in
the query itself, and tests nothing: a one-way cut from Oceania to Europe and North America gave a worst window of 240. The scenarios
instead have 18 nodes: two sites in Europe with all the consoles, two in Oceania, and one each in Asia and North America. The floor is 150.

To check that, the overlay was built with no detours at all:

| Scenario | Worst window with no detours |
| --- | --- |
| `one-way` (the cut of the answers), `two-relays`, `large-packets` | 24, 27 and 32 s: as long as the fault |
| `two-machines`, all four pairs of a stream | 9 s: as long as the fault |
| `two-machines`, one pair overseas or in a site | No change. The twin or the trio's third member hides it. |
| `bursts` | 863, against 303 to 400 |

## Results

p99 / worst, from the fault's start until 10 s or so after its end. Unless it says otherwise, every window of all queries was within 2 s.

| Scenario | 8f685c5 | 3515b55 | 3b743ec | Route changes a minute |
| --- | --- | --- | --- | --- |
| `flapping` | 395 / 397 | **569** / 579 | 248 / 252 | 3 or 4 |
| `equal-relays` | 719 / 761 | 781 / 808 | 278 / 283 | 1 or 2 |
| `one-way`, the worse direction | 273 / 273, **wrong reason** | 483 / 483 | **690** / 690, and 307 / 307 once fixed | 2 |
| `two-machines` | 464 / 464 | 308 / 308 | 313 / 317 | 2 |
| `bursts` | 373 / 375, **no loss shown** | 332 / 345 | 394 / 408 | 2 or 3 |
| `large-packets` | 379 / 383 | 282 / 282 | Invalid: the lab lagged | 2 |
| `slow-path` | 677 / 677 | 378 / 379 | 212 / 213 | 2 |
| `two-relays` | 1,437 / 1,437 | 1,605 / 1,605 | 1,552 / 1,552 | 2 |
| `dead-detour`, the one slow window | 600 | 816 | 842, at ac37d54 | 2 |
| `heal`, the first window that must be on time | 836 | 824 | 569 | 0 |
| `herd` | 362 / 363 | 363 / 369 | 727 / 751 | 2 |

- Route changes are each node's own count of the path that a flow relies on. The paths that its packets take change more often, as
  others stand in: in `flapping`, up to 10 times in 95 s, and 24 on a starved machine.
- In `heal`, the whole backlog of 30 s had reached the consoles 1.6 to 1.8 s after the heal.
- In `equal-relays` the slow window of the first two runs is the first of the cut. The likely cause is that jitter of 80 ms passes for a queue, which stops the copies.
- A route through two relays is found by trial, which cost one or two slow windows.
- The herd had 675 and 676 subscriptions on detours, by the nodes' count. All nine relays were used, and the busiest had 16 and 17% of the
  bytes. Every query needs the relays' own rows, and the worst window of all 50 queries took 959 and 1,032. No relay had to refuse anything.

## The naive choices

Both patches of `experiments/overlay`, carried over to 8f685c5 and applied together. Catch-up as live traffic was not run.

| | Naive | Shipped |
| --- | --- | --- |
| `flapping`: route changes a minute | 24 | 3 |
| `flapping`: p99 | 702 | 395 |
| `herd`: relays used, and the busiest one's share | 3, 58% | 9, 16% |
| `herd`: queries with a late window, and the worst | 5, 3,795 | 0, 959 |

## What the runs found

| Finding | Cause | Outcome |
| --- | --- | --- |
| `braid routes` said "direct" of a detour, and "the direct path is silent" of a direct path | The reason was that of the last change, and the paths were those in use | Fixed in 3515b55 |
| Under 20% loss it said that no link was lossy | A quiet flow learns of its losses by timeout, and those weren't counted: 10% showed as 0.6% | Fixed in 3515b55 |
| A path that became 400 ms longer delayed seven windows by as much | The step passed for a jam, which stops the copies | Fixed in 3515b55 |
| A cut of the data, 9 s after a cut of the answers, cost a timeout | The copy went by the leftover path that detours only its answers, on the same cable | Fixed in b6f1a00 |
| Repair symbols went on for 45 s and more after random loss had ended, at 13 to 20% more traffic | A path's loss is a mean over 400 packets | Open |

## Congestion and random loss

`loss-or-jam` caps the ocean at 1.5 times its traffic, which is 425 kbit/s, behind a queue of 50 ms, which is two packets. Later the ocean
loses 5% at random. These are the bytes offered to that cable, over its usual ones. No window was late in any run.

| Commit | First 8 s of the cap (limit 1.5) | Whole cap (limit 1.1) | Random loss |
| --- | --- | --- | --- |
| 8f685c5, two runs | **1.9, 1.54** | 0.96, 1.05 | 1.25, 1.29 |
| 3515b55 | 1.48 | **1.38** | 1.32 |
| ac37d54 | **1.66** | 1.04 | 1.20 |
| 3b743ec | **1.66** | 1.06 | **0.61** |

A log of every packet at 8f685c5 showed why. So short a queue drops the tail of a burst before two answers in a row have shown it.
The sender resent at its old pace for 2 s, and later took the overflow for 4% of random loss.
The scenario still fails. At 3b743ec much of the bulk also stayed on detours long after the cap, so the lossy cable was offered less, not more.
[Short queues](short-queues.md) has what was tried next.

The scenario's first two forms measured the wrong thing. One had the loss before the cap, so the cap inherited its repair symbols. The
other counted the bytes of all cables, where each byte on a detour counts twice.

## Relays that refuse

`full-relays` has one node a site and 150,000 rows a second, and cuts 5.5 MB/s, where a relay carries 4. Two lighter forms filled no relay.
It needs three free cores, so it suffered most from the machine.

| Commit | Refused, MB | Worst of any query | Notes |
| --- | --- | --- | --- |
| 8f685c5 | 0.6 | **2,903** | On time through the cut, late after the heal |
| 8f685c5 | 3.9 | 1,198 | Held |
| 3515b55, three runs, and ac37d54 | 4 to 33 | **6,200 to 11,900** | Starved: windows were slow or late before the cut |
| 3b743ec | **0** | 1,005 | All on time, but no relay was full, so the scenario failed for want of evidence |
| 855abe1 | **0** | p99 993 | The same. Relays turned away ten claims ahead of the cut, and then had no bytes to refuse. |
| bb6e068 | **0** | p99 988 | The same, in [the audit](audit.md) |
| bb6e068, at 225,000 rows a second | 228 | **5,739** | On a quiet machine. One flow changed its route 37 times in a minute. |

- The last run is unsolved, and no remedy has been tried on it. By the code, one refusal ends a flow's admission and makes it drop the relay, though
  the relay had room for most of it. The next relay then treats it as new, and admits it only with half its budget free. Keeping the path and
  lowering the flow's share of it is the next thing to try.
- After the heal, a short detour works again. Bulk is split only over detours of similar length, so the long ones that had carried 60% of it
  were dropped, and two relays overflowed while the direct path was still held down.
- A refusal drops a path whatever the flow's recent changes, and two starved runs had 6 and 9 route changes in a minute.
- In the virtual world, the herd with frames of 75 and 100 KB had a worst frame of 1,202 and 2,963 at 8f685c5, and of 1,655 and 1,988 after the
  work on jams. So the starved runs show no regression by themselves.

## Other failed runs

- At ac37d54, `flapping` had three late windows, the worst 2,793. Receipts, which never leave a site, had a p99 of 1,376 in those seconds.
  The load average was over 200, and `herd` was invalid beside it: the lab lagged by 964 ms and windows by 35 s.
- `one-way` first had its cuts in the other order, and looked for the return to the direct path when the flow had no change left for
  that minute. The order was swapped and the limits kept.
- `crash` froze a node under probes that wait 3 s for a receipt, and so had a late window whenever one of them used that node. The freeze is now
  `pause`, with probes that hedge, all three nodes in turn, and every window demanded. Its worst window took 600.
