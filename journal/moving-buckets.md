# Moving sources between trios

## The problem

A source's trio was its hash modulo the number of trios, so a site could never gain one, and `site add` reported success for a list that it ignored. A trio promises four things of a source, each from its own log:
a resend gets the same receipt, of two overlapping batches one counts, the source is awaited, and its late rows arrive. A move must keep all four while nodes hear of it late or never, and with no quorum of the catalog.

## Options

All but the last were worked through on paper only.

| Option | Why not |
| --- | --- |
| Many small trios from the start, which move by changing their members | It needs no new protocol. But every site pays for 16 idle logs, every query for 16 frames, and stored sites have one. |
| The old trio freezes, and the new one takes all later requests after asking it | "I don't have this batch" is not stable. A dead member may hold one with no receipt, and bring it back. The frozen set would need its own agreement. |
| The old trio's seal hands over each source's reach, as [first planned](ticks.md) | A backlog can bring a batch that reaches across the move hours after that seal. It needs both trios anyway, and once that case is built the list is needless. |
| Split a batch at the move | Half of a refused batch would count. |
| Two changes of the catalog: hold the buckets, then let go | A quorum that is lost between them stops a site, and moves happen by themselves. |
| Both trios confirm every batch until the catalog ends that | Nothing stops, but both await the source meanwhile, so `missing_sources` counts it twice. |
| **By time, with placeholders, decided at the site** | Chosen |

## The design

**Each millisecond of a source has one trio.** A batch goes to the trio of its `from`. Rivals share a millisecond, so they meet unless one reaches across the move. That one first saves an empty *placeholder*
for the rest of its span at the new trio. Three things then came free:

- A placeholder is a batch, so claims and disputes settle its races, and it announces its source.
- The old trio labels the batch as the source's last, so it stops waiting by the usual rule. No roster travels.
- The old trio's seal of the window before the move says that every awaited source has a placeholder, or was counted as missing. The new trio waits for that, which is a second before it would close anyway.

A placeholder can outlive its batch: the old trio refuses that, or the request breaks off. Refusing the source's next batch for overlapping it would lose rows. So a batch that meets a placeholder goes back to the old trio, with placeholders for the rest of its own span.

**The site decides.** One member that hasn't heard of the move could store a batch that also counts at the new trio, with no receipt to tell of it. So all six must know before any batch can reach the time, or the move is off. That is an atomic commit,
and it needs a register that is written once. The trio already has one: two overlapping batches, of which one is saved. They are the votes. Whoever needs the outcome votes against, and learns it from the answer. The catalog records it afterwards, and keeps the log until then.

**A trio is never deleted.** Its log answers resends for a day, its shares of tables last for ever, and its raw rows for as long as their retention. Handing each of those to another trio would be three more protocols. Instead a retired trio's seats move to another trio's nodes,
as in `nodes replace`, which already copies all three. The machines are free in the time of three copies, and not after a day. The price is one idle trio, and its empty frames, for each that the site once had.

**One-offs don't move.** A key is remembered by seals, a resend may get another span if a column was added, and an export's line is found by its kin. None of that divides by time. Since no trio goes away, they stay at their bucket's first. So a site whose load is mostly one-offs gains nothing from a later trio.

**Buckets** number 120, rounded up to a multiple of the site's first trios, so the hash of earlier releases is the first map and nothing is migrated. A bucket rests for longer than a batch can span, so no batch has three trios.

**One rule places them.** A bucket weighs its measured load and 1 ms a second more. That fills a new trio, empties a retired one and relieves a hot one.

## What the tests found

- **The model broke my answer to lost disks.** A member can say that it knows the plan, and then restart on an old disk. I had asked everyone twice, so that its peers would know by the second answer. But three members can each answer and forget in turn, in both rounds.
  Now a member is prepared only if its peers have told it that they know, and one round is enough. `MoveModel` fails without any one of its nine rules.
- **A node in both trios asked itself,** and answered for the wrong one, so the new trio didn't wait. The ingest tests had disjoint trios; the simulator's retirements found it in 2 of 100 runs.
- **A later batch overtook the placeholder,** and passed for the source's first, so the batch between them was owed nowhere and came late.
- **A source that began and ended** before the move, while the old trio was down, was announced to the new trio and never taken back.
- **A seat moved just as another member lost its disk,** which left two blank ones and stopped the trio. No fresher report closes that gap, so the placer now gives the seat back to the node that left, which still has its log.
  At first only the placer remembered that node, and another seed restarted the placer.
- **One dead source passed for an outage** once all the others had left the old trio. That now asks the new trio whether they are sending there.
- **Excusing all of the new trio's sources** while the old one was held up made two waits add up. Now only those whose newest batch is a placeholder are excused.

## On real processes

`scenarios/trios.yaml` adds a trio and retires the first at 100,000 rows a second, with kills at both moves. No run had a wrong, lost or repeated result. The machine was shared with other work.

| Run | On time | Worst window | Note |
| --- | --- | --- | --- |
| 1 | 100% | 1.4 s | A step missed its moment, so the last kill didn't happen. |
| 2 | 91% | 4.6 s | Its cores were shared with simulations. A probe with one batch in flight was given up on at its own trio, and stayed late for ten windows more than the lab allows, with receipts at 459 ms at p99. See below. |
| 3, with the seed of 2, on three cores of its own | 96% | 6.5 s | No late row. A probe fell silent while two of the site's nodes were down, three windows before the move, and its wait took that long. |
| 4, likewise, with a new seed | 100% | 1.1 s | |

**Run 2's late rows have nothing to do with moves.** The probe had dropped out, as the scenario plans, and was slow to return. It sends one batch of 250 ms at a time, so with receipts of r ms a backlog of D takes D·r/(250 − r) to send,
and a late batch takes two rounds of syncs. We let 12 probes of one trio drop out for 12 s, with no move. With receipts of 25 ms all were on time within one window. With the trio stopped for 110 ms in every 125,
two were late for 22 windows more, which was to the end of the run, and the other ten for 5. So such a probe can't return while a round takes over half of its batches' span, though it could keep up if it were awaited. One round would need the notice to be written before the batch is safe from rivals.

**Run 3's wait follows the table of waits.** A tenth of the lab's probes declare nothing, and a dozen fall silent in a run. By that arithmetic about one run in four has such a silence beside a kill. The run's records are gone, so we can't say that this was the one.

`EverydayMovesTest` then timed every window around a move, with the trios on six nodes or on the same three: calm, through a fault, with a probe's death, and with both. In 4,000 seeds no row was late.
Two had a late window, since the test had made a probe hedge too slowly to keep up.

Three more runs of the scenario, on a crowded machine, had no row late through the site's fault. Two were 100% on time, with a worst window of 1.2 s. In the third a probe dropped out that had declared 2.5 s, as the client does at a slow site, and a window took 3.3 s.

**The new trio took each source for a newcomer.** Those 4,000 seeds missed it, since their faults were short. Long deaths and timed waits in the simulator found it once shards made moves common.

| It had forgotten | So | Now |
| --- | --- | --- |
| That the source's clock is right | One that lost a second at a dead node with every batch passed for a slow clock, and was late | A placeholder vouches for the clock |
| That the source was there before | A node that had failed just before the move vouched for it, though its connection might still be backing off, and it was late | It counts as having been there for all of `failover_grace` |
| How often it sends | Its death within 2 s of the move held a window for half a second more | The placeholder brings the span |

A site of two trios that release 0.4 had written was opened, and retired one in 21 s. With that trio's nodes off, all 80 batches got their receipts again and were exported, and the table had every row.

## Limits

- A move needs all six members. One with a dead member waits for its repair.
- "Half of the sources" is judged in each trio, so a move at a tiny site can leave a trio with one source, whose death then holds it for 5 minutes.
- A source that dies between its placeholder and its batch is missed at both trios.
- Of two rivals that race across the move, the loser may leave a placeholder. The old trio then saves the source's next batch, and no longer waits for it. [A batch whose rival is already stored leaves none](bugs/refused-at-a-move-is-late.md).
