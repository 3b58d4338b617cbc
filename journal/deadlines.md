# Missed deadlines: wrong decisions, and what remains

Real runs had missed the deadline in ten ways. We tried most of them in virtual time, where CPU is free, so that only a wrong decision or a real limit can make a window late.

## Fixed

[A table's fetch flooded a narrow link](bugs/table-fetch-delays-protected-query.md), and [a cut of a full link was noticed late](bugs/known-k18-cut-of-a-full-cable.md#later-a-verdict-by-packets).
The unexplained 5.8 s of one random network had been that cut.

## Not shown in virtual time

These tests passed at once, with no change to the product. Where a real run's cause is unknown, they don't prove that it is gone.

| Report | Test |
| --- | --- |
| A slice that can't keep up isn't split while many nodes stall | `PacingTest.butSplitsASliceThatCannotKeepUp`. [An earlier change](room-ahead.md#the-checks-restored) cured it. |
| With one of three sites drained, a crash holds windows until a repair | `DeadlinesTest` kills each node in turn. We ran five layouts, and kept two. `OneCrashTest` has clusters of two sites. |
| 3.3 s after a cable healed, as a node was killed | `DeadlinesTest`, for each node |
| 80 s to recover from a power loss just after `nodes replace` | `PowerLossInAReplacementTest`: on time within 15 s, at each of ten moments |

We didn't try three that need real load: 2.5 s beside 5,000 connections, 5.5 s beside heavy questions, and 107 s to refill seven shards on a starved core.

## Open

Each has a test that is expected to fail.

| Case | Test | Why it stays |
| --- | --- | --- |
| Every link narrows at once: 3.2 s | `TightCapsTest` | The first burst has left before any answer can tell of the change. At 1.3 times the traffic, a second's lost frames take over 3 s to work off. [Three controllers were raced](one-controller.md); we tried no fourth. |
| A surge past a node's capacity | `LivenessTest` | A load must last 10 s before its slice is split, and the split takes about 3 s more. Even at once, a slice that needs 2 s a window would be late by then. A shorter wait would help milder surges, but would also split on cold code. We tried 3 s for a slice that needs over a second a window. The test's surge was still 2.08 windows behind, so we didn't keep it. |
| A node that stands still says `stale` late | `WindowSubscriptionsTest` | [No code in it can run](bugs/known-k9-status-gaps.md). We read `Subscription` again, and found no status that a running node withholds from a console that reads. |
| Both replicas die: 5.7 s at 80 ms of work a window, and 4.6 s with a table | `StandInDeadlineTest`, `DeadlinesTest` | 59 windows of history fit in 2 s only below 34 ms each. A table over an aggregate gets no stand-in, and waits for the repair. Only [a third replica](stand-ins.md#a-stage-that-takes-some-work) suits any size. |
| One node freezes at each of three sites: up to 2.55 s, in 10 of 27 choices | `DeadlinesTest` | See below. |
| A table's change takes up to 4.8 s to count, through one fault | `DeadlinesTest` | See below. |

### One frozen node at each site

In two choices all of a query's final replicas froze, and a final stage gets no stand-in. Eight delayed the query with a table, which gets none either.

One of those also delayed two queries whose every stage had a running replica. Each of the two running final replicas had lost the producer at the other site, and may not read the one at its own.
Neither calls a stand-in, since each counts on the other. We let a final replica call one whenever the producers that it may read are silent (`Dataflow.placedProducers`, with `senders` alone), and those two queries were on time.
We didn't keep that. It would start a relaying stand-in in many a single crash, on the path that makes suspensions safe, and there was no time to run enough seeds. The table's query stayed late.

### A table's change

Of about 960 insertions through kills, pauses and cuts on three continents, 49 counted after more than 2 s. Most of that is the second reading that `TableSession.recheck` makes when the first is over a second old.
With it switched off, 11 were over 2 s, and the worst took 2.4. But that reading keeps a held-up change from undoing a later `DELETE`, so it stays. A cure must have the trio make that check as it saves.

## Leads on the wide area

- A snapshot beside capped links is now [a fetch](fetches.md). The campaign that showed it has not run again.
- `ResultBackfill` still asks again, but a peer now [gives one large answer at a time](bugs/healed-console-site-floods-its-link.md). A placer that loses large packets [gives up its post](bugs/placer-that-loses-large-packets-stays.md).
- A way through two nodes of one region is still found by trial. Among nine nodes it took 1.4 to 2.1 s (`TwoRelaysTest`, expected to fail). That needs several cuts. [Trying all such pairs at once](../experiments/overlay/two-relays-in-one-region.patch) passes that test. It adds probes for every dead peer, and has not been through the simulator, so it isn't shipped.

## A second pass

It fixed [table reads](bugs/jitter-fails-far-table-reads.md), [a frozen node behind a proxy](bugs/held-agents-behind-nginx.md), [one behind a narrow link](bugs/frozen-sender-behind-a-narrow-link.md) and most of [a flapping link](bugs/flapping-link-passes-for-a-full-one.md).

**The recovery of 107 s no longer shows.** `record.py` had six shards and large batches, at a load of 35 to 80. A member got one processor and 400 MB, and then lost its disk twice. Windows flowed after 3.6 to 3.7 s. Four like faults in another run took up to 5.2 s.
The old run had a load of 140, and we never found its cause. That of 80 s has only its test in virtual time.

**Heavy questions: no verdict.** In one run of `heavy.yaml` at a load of 40 to 80, the trio was 77 s behind before any question came. A run at a quarter of the rate did not get going, at a load of 155. We did not try the 5,000 connections.

**One frozen node at each site** stays as it is. A stand-in that only relays would also serve the query with a table. But a stand-in with no state of its own can report that table lost, which stops the query.

### Flood

We suspected that the quicker verdict on cuts (ff355ec6) had raised the p99 during catch-up. In virtual time, over 12 seeds, the rise was within 1 ms with that verdict and without. The two logs that we read show the twin starting over, so no fetch was involved either.

| Real run, seed 1 | Load | p99 under the cap, then during catch-up, ms | Worst window of `anomalies` at the second freeze, ms |
| --- | --- | --- | --- |
| d4c1b238 | 53 to 59 | 1,320; 352 | 3,619 |
| With the fix for a frozen sender | 33 | 266; **322** | Not reached: the twin was behind just before |
| The same | 65 to 110 | 396; 364 | **2,641** |

So the p99 moves both ways by more than the limit, and we found no regression. Only a quiet machine can settle that. The second freeze still misses its 1,500 ms. The cable was then offered 1.3 Mbit/s, for its usual 0.9. We think that is the repair, which begins after 4 s, but did not trace it.
