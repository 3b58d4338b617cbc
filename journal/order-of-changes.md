# The order of a table's changes

[A change is numbered by its arrival](keyed-tables.md#a-request-that-was-held-up), so that one which was given up undoes nothing later. That failed in three ways: a paused node dated a request by when it read it,
a deletion had no date, and a node with an old catalog wrote to a dropped table.

## A request that lay in a socket

A node can't know when, during a stall, a request came. `ArrivalClock` ticks ten times a second, and gives each request an earliest and a latest arrival.

| Option | Verdict |
| --- | --- |
| Refuse after any stall of a second | No. A busy machine would refuse sound changes. Changes to the catalog have no numbers, so they are refused after 2 s. |
| Ingest's read-through time | No. It advances only while the node has batches to judge. |
| Date it by the earliest | My first plan, and wrong: the request may be the newer one, and an older one that is held at another node would then replace it. |
| **Number it by the earliest, and give its batch the latest** | Chosen. It loses to whatever may be newer, and whatever may be older gives way to it. The date is in the batch's id, so no stored format changes. |

Requests that wait together are saved together only if they arrived within 750 ms.

## Deletions

| Option | Verdict |
| --- | --- |
| Give every deletion its own number | No. It could remove a racing row that its condition doesn't meet. |
| Answer a `DELETE` after its window is sealed, and look again | Complete, but a second or more for each. |
| Have each slow `INSERT` announce itself, and `DELETE`s wait | Complete, but far from the trio every `INSERT` is slow, and would take twice as long. |
| Store the condition, for held requests to test | No. A plan may hold a fixed table. |
| **By key, a tombstone; by a condition, a trace** | Chosen. |

A `DELETE` of one whole key writes a tombstone with its own number, whether or not it finds the row. That needs no reading by the loser, and no planning.
I first numbered it 750 ms earlier, so that its count could not miss a racing `INSERT`. `DrawnChangesTest` broke that in 2 of 10 seeds: on a busy table, an `INSERT`'s number is raised by as much.

Any other `DELETE` leaves a trace. An `INSERT` that reads a later trace is refused, and a tenant's trace concerns only its own rows.

A trace alone left a race: each could read before the other was saved. Timing rules narrowed it, such as reading again after a slow reading. Making every such `DELETE` wait for the open windows' seals closed it,
but each took 2 to 3 s, and nine storms of `KeyedTableTest` then had too few acknowledged changes.

## Intents

The row above on announcing was wrong: an `INSERT` can save its announcement *during* its reading, so it takes no longer. The timing rules are gone, and these replace them.

- A request that inserts, or deletes by a condition, saves an *intent* two windows ahead, and renews it each second. Its changes may go only into windows up to that one. So the intent of a dead node lapses with a seal, and nobody need look far back.
- A `DELETE` reads after its intent is saved. It waits for each `INSERT` that arrived 750 ms or more before it, and whose intent stands. An admin's intent shows its rows if there are 100 at most, and an admin's plain condition that selects none of them doesn't wait.
- An `INSERT` whose intent is saved within a second of its arrival need do no more. Every `DELETE` that must follow it arrives later than that, and sees it.
- Any other `INSERT` reads after its intent is saved, and gives way to a later `DELETE`'s intent or trace. Each has written before it reads, so one of them sees the other.
- At a node, plain `INSERT`s wait behind no `DELETE`, and for 250 ms at most behind each other.
- If an intent lapses before its renewal, the request reads and computes again.

An intent is dated by its node's clock, and saved again if the trio's shows that to be over 125 ms wrong.

| Also tried, or weighed | Outcome |
| --- | --- |
| A `DELETE` saves, reads and then fetches the table | Built. One storm had too few changes, since its client waits only a second. The fetch now runs while the intent is saved. |
| A `DELETE` waits before it computes | Built, and it collapsed in `TenantQuotaTest`, where nine nodes replace one tenant's rows 50 times a second. Requests that were bound to be refused waited for each other, and took 7 s. Now only one with something to save waits. |
| A `DELETE` reads at once, and a slow `INSERT` waits 750 ms before it reads | Right, but every pipelined request counts as slow. |
| Members refuse an `INSERT` that is a second old | No. A member that is cut off can hold it, and pass it on at the heal. |
| The table voids an overtaken batch when it applies a window | No. A read may have shown its rows, and those that the condition doesn't meet would vanish. |

`ChangeOrderTest` aims 300 heals at the race. It had been expected to fail, and passes.

## Dropped and lost tables

| Option | Verdict |
| --- | --- |
| Look at the node's own catalog again | No. It may hear the trio first. |
| Ask a majority of the catalog | No. Changes must go on without one. |
| Ask most of the table trio before saving | Right, but it can delay the window of a change. |
| **Ask them meanwhile, and hold only the answer** | Chosen. A `DROP` is acknowledged once most of them have it. They also say whether they still have the table. |

## The check

In the simulator, 27 seeds of `DrawnChangesTest` made 10,912 changes through kills, pauses and cuts, of which 9,162 were acknowledged. No read or window was wrong.
`checks/campaigns/drawn-faults.py` checks the same on real processes. It fails on 0.5: with seed 3, one acknowledged `DELETE` was undone, in 6,964 changes through 92 faults.

These ran with intents and their fixes, shortly before 8054d1dd:

| Check | Result |
| --- | --- |
| `drawn-faults.py`, seeds 4 and 5 | 9,175 changes through 143 faults broke no promise of tables. Nor did 9,416 with seed 3, before the fixes. |
| Its checks of batches | **All three runs failed.** Hedges were saved after another member's 422, and with seed 4, four exports lacked an `arrived`. |
| Seeds 3, 4 and 5 again, with [that fixed](bugs/half-late-batch-lacks-arrived.md) and [the check of 422 replaced](changed-tests.md#the-campaigns-check-of-422) | All passed: 18,735 changes, 119,054 batches and 2,275 exports through 269 faults. The runs were shorter. One of 62 faults also passed without the fix, so they don't prove it. |
| `DrawnChangesTest`, five seeds, after that commit | 1,972 changes, and nothing wrong |
| The first testers' 29 scripts on tables | All hold. |
| `drawn-conversations.py 10000 7` | No verdict. It was stopped after 21 minutes on an overloaded machine. |

At 6168a451, `drawn-conversations.py` ran seeds 0 to 9,999, in eight parts of about 3 minutes. **None of the 10,000 differed from PostgreSQL.** 8,085 were alike to the end, and Braid refused a step in 1,814. In the rest, only PostgreSQL refused a null before the commit.

These ran on the last code of tables, with the fixes for [a slow clock](bugs/slow-clock-refuses-a-lone-writer.md), [swaps](swaps.md) and [racing loads](bugs/racing-loads-leave-both.md):

| Check | Result |
| --- | --- |
| `drawn-faults.py`, seeds 8, 9 and 10, at one site | 12,022 changes through 188 kills, pauses and cuts broke no promise. It sends no swaps or loads. |
| The same with seeds 6 and 7, before the fix for loads | 8,809 changes through 136 faults broke no promise of tables. Both failed the two checks of batches above, since that build lacked the fix of exports and the new check of 422. |
| The first testers' 29 scripts on tables, before the fix for loads | All hold. |
