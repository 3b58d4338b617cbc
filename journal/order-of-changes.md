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

Any other `DELETE` leaves a trace. An `INSERT` that reads a later trace is refused, and a tenant's trace concerns only its own rows. A batch whose reading is a second old reads again before it is sent for another window.
A `DELETE` whose own reading was slow has met a fault that may have held others too, so it saves its trace first, and reads once those windows are sealed.

**What is left.** An `INSERT` can still outlive a later `DELETE` by a condition if its last reading came before the trace, and it is saved after the `DELETE`'s reading. That takes a fault which ends within about a round trip of the `DELETE`,
or a batch of over 256 KiB, which doesn't read again. Reading again before every late try made a tenant's change take 3.75 s through a cut, where `TenantChangeTest` allows 3 s. So a tenant's reading is old only after 2 s.

I tried making every `DELETE` by a condition wait so. The test of that race then passed all 300 tries. But each such `DELETE` took 2 to 3 s, and a node's changes take turns, so the ones behind it got 503.
Nine storms of `KeyedTableTest` then had too few acknowledged changes, some of them none, and a tenant's `PUT` was refused in `TenantQuotaTest`. That is worse than the race, and I undid it.

## Dropped and lost tables

| Option | Verdict |
| --- | --- |
| Look at the node's own catalog again | No. It may hear the trio first. |
| Ask a majority of the catalog | No. Changes must go on without one. |
| Ask most of the table trio before saving | Right, but it can delay the window of a change. |
| **Ask them meanwhile, and hold only the answer** | Chosen. A `DROP` is acknowledged once most of them have it. They also say whether they still have the table. |

## The check

In the simulator, 27 seeds of `DrawnChangesTest` made 10,912 changes through kills, pauses and cuts, of which 9,162 were acknowledged. No read or window was wrong.
Twelve seeds with `-Dbraid.conditions=true` didn't meet the race above. A test in `ChangeOrderTest` aims at it, and is expected to fail.
