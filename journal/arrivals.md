# When late rows arrive

**Problem.** A withdrawal that came 3 s late was saved, and left its route announced for good: `LATEST` read only sealed windows. A report over an outage counted 11 of a probe's 610 rows,
since a backlog is late by nature. Both need one thing. Every replica must agree on *when* a late row came, for as long as it is kept, and an export must be able to say so.

## Two designs

**Name late batches in the seal.** Each member proposes every endorsed late batch until a decided seal names it. It was the first plan, and reading the code gave it these costs, so it was not built:

- What is still to be proposed must survive a restart, a refill and a fence. Those batches lie anywhere in 24 hours of pages, and a start merges only the live ones.
- The seal, the vote, the on-time set and the greeting each gain a second set, with its own fingerprints and fetches. That is the part of ingest that has had the most bugs.
- The log expires by a batch's own time. A batch that arrives when it is 23.9 hours old must outlive its page by a day.
- A table would load an old page, on the loop, for every window with an arrival.
- Up to 256 seals are decided at once, so several name the same batch. Finding the first still needs an index from batch to seal.

**Save it once more, in a notice** (built). A notice is a record with the late batches' bytes, stamped with the present, which is copied and sealed like a one-off. The receipt waits until it is on time.
So the agreement and every stored seal stay as they were. Nothing pending has to survive a crash, since a source with no receipt sends again. Arrivals are kept, read and fetched with their window.
It also gives a promise that a sender can check: a batch arrives no later than the window of its receipt.

It costs late batches twice their room, and their receipts one more round of syncs. A notice with names alone would save the room, and bring back the third and fourth costs above.

## Exactly once

Hedged copies race, and a resend may come hours later at a member that was away. Tables would not mind a second arrival, with one exception: a table that begins between the two would have a row that `braid run` denies it.
A history of raw rows would count it twice. So:

- Whoever stores a notice first files a *mention* in the pages of the batch's own time. It has no content, so the index answers.
- A writer looks there, and says in the notice how far it had checked. It stamps the notice at most 8 windows beyond that.
- A reader looks back over those windows, usually none or one, and passes over a batch that they have. It never needs the old page, which may have expired.

"No mention" is only an answer if none can be missing. My first thought was to trust the history merge's doubt mark. That is cleared by a merge with one peer, which may itself be refilling.
Now a member checks each seal for notices that it lacks, which is one binary search since their keys share a prefix, and compares any page from before that unbroken run with its peers, once.
`ArrivalModel` explores this, and breaks a promise without any one of its nine rules.

## The slower receipt

With syncs of 40 ms and probes that send one batch at a time, a site that starts with nine clocks 4 s slow was on time after 11.0 s before, and 16.4 s with notices (mean of 20 seeds).
Sending the notice without waiting for the next commit changed nothing. Writing it beside the endorsement would give the round back, but a batch can still lose to a rival then,
and a notice that only its writer holds can still be sealed. Votes would have to check the old pages for rivals, on the live path. I left it for a quicker first round to pay for.
[Receipts after one round](ticks.md) then made that site's test pass again.

On three real nodes that share three cores of a busy machine, with 200 batches a second of 25 or 1,000 rows (`benchmarks/arrivals/cost.py`, the range of three runs of each size):

| | Median receipt, ms | CPU a batch, ms |
| --- | --- | --- |
| 38dce010, on time | 10 to 16 | 2.3 to 2.8 |
| 38dce010, late | 9 to 17 | 1.9 to 2.8 |
| c21a1025, on time | 8 to 11 | 1.0 to 1.5 |
| c21a1025, late | 28 to 30 | 1.5 to 2.0 |

So a sender that awaits each receipt sends a backlog half as fast as before. From reading, its notice just misses the tick that confirmed the batch, and waits for the next.
Notices have since [gone at once, and shared their batches' bytes](pieces.md).

## Allowed lateness

A query with a lateness L reads `log.delayedBy(L)`, in which W is sealed when W + L is. W's batches are its seal's, and those that the mentions in its page show to have arrived by W + L. Nothing waits in memory.
Rows that arrive later still go to the query's tables, in the window that it has then reached.

Renumbering such a query's windows by L would have left all timing code alone, but a replacement that changes L would then jump or repeat numbers. So windows keep their numbers, and each of about
40 places that compare one with the clock asks the plan. Three of those were more than a shift:

- A chain of versions may mix latenesses. Its present is the furthest that any version has come, capped at that version's end. Otherwise taking back a lateness of 15 minutes would wait 15 minutes.
- Doubt about a silent node goes by the least lateness in the chain, or a restart would block suspensions for L.
- I first let a delayed log begin at its trio's first window. The simulator failed 2 seeds of 120: a new site's earlier rows had arrived in time, and counted nowhere. Its routing table would have missed the query's tables too.
  A delayed log now begins L earlier, and so do the queries of a new cluster.

An empty late batch got no notice at first, so [its source stayed in `missing_sources`](bugs/caught-up-probe-stays-missing.md).

`scenarios/lateness.yaml` gives one trio 400,000 rows a second, and a query 15 minutes. Live heaps were 58 to 65 MiB after 150 s, 59 to 65 after 800 s, and 55 to 73 once the query was reading those rows.
Its first form had no second query, and failed its limit of 25%: 45 MiB became 68 when the idle query began to work on 120,000 prefixes. About 6 MiB of that is three old pages of the index.
Each lateness in use needs one of those, so more than three different ones would load a page on the loop every second. That has not been measured.

## What finds a mistake

| Planted | Found by |
| --- | --- |
| A delayed window stops counting one window early | 18 of 100 simulator seeds |
| Late rows miss site stages; or only a table's compaction | 20; 8 of 100 |
| A reader doesn't look back; old pages aren't compared | 6; 5 of `RandomFaultsTest`'s 250 seeds. No simulator seed in 100 finds the first. |
| A mention counts without its seal | Nothing, until `aNoticeThatNoSealHasIsNoArrival` was written |

`benchmarks/arrivals/end-to-end.py` checks real nodes under faults against a model of its own, and against `braid run`.

## The rules, as built

A late batch is saved once more, in a *notice*: a record that is stamped with the present, and copied and sealed like a one-off. The batch *arrives* in the first window whose seal has a notice of it.
Its receipt waits until one is on time, so a batch with a receipt always arrives. Its rows are then kept and read with that window, even if their own has expired.

Each notice leaves a *mention* in the index of the batch's own time. Resends, exports and queries that wait for late rows find the arrival by that.
A notice shares the batch's bytes in the log, and costs its receipt one more round of syncs. A member takes 32 MiB of late batches for each window, and then answers 429.
