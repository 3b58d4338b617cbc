# Order comes from the input

**The problem.** The agent [moves a recent row to the present](own-times.md), and leaves an old one where it is. `LATEST` went by `ts`, so a move could put an announcement after its withdrawal.
Release 0.7 repaired that by remembering the last stamps of 100,000 keys. An independent tester (a model) broke it in five ways: more keys, two kinds of restart, a request that overtook another, and the agent's own withdrawals.

**The rule.** A row that brings its own time is saved with that time and its *place*, a number that grows as the agent reads. `LATEST` goes by those two, and the stamp only chooses the window. The agent remembers no key beyond one batch.

A place is the clock's microseconds, or the last place plus one if that is more. A new run starts from its clock, or from where the last run ended if that is later. Only rows with the same own time ever compare their places.
I first meant to derive a parcel's places from its label. That is needless: rows with one own time are in one batch, and whoever packs it again does so after the parcel before and ahead of the next.

## In the agent alone?

These were compared on paper. None needs a new format, and none is right.

| Option | Verdict |
| --- | --- |
| Remember every key, on disk | It grows without bound, and a Kafka agent's successor has no spool. |
| One floor for all keys: a late row goes after every moved row of an earlier time | It must also go before the moved rows of later times. With keys that are out of step, no stamp does both. |
| Add a fixed 5 s to every time | The order holds, but live results come 5 s late. |
| Move no row | The order holds, and an ordinary pipeline is never live. |

## How the order reaches a table

| Option | Verdict |
| --- | --- |
| Two hidden columns, which the planner adds below each `LATEST` | Little code. But every table's id would change, so the upgrade must rename tables and convert their shares and checkpoints. The columns would also count towards a table's limit, and stop a query that was near it. |
| The same, added when a plan is compiled | The ids stay, but every reference above a join shifts, and a stage can have other readers. |
| Spare bits of `ts` | There are 22, and every function of a time would have to mask them. |
| **Two optional lanes on the `ts` vector, as its nulls are** | Chosen. No plan, id or limit changes. A column's first byte in a frame says whether it has them, so stored shares, checkpoints and snapshots are read as they are. |

The lanes go wherever whole rows are copied: through filters, joins, unions, rankings and frames. A scan fills them only if its stage feeds a `LATEST`, and a table doesn't hand them on.
Replicas must agree on their frames' bytes, so sorting takes the lanes as its last key. `MAX(ts)` keeps those of its row. Without that, a view of `MAX(ts)` and `ARG_MAX(…, ts)` would have been worse off than in 0.7. Such a stage gives up the shared scan.

What still goes by `ts` is whatever a query sorts or compares itself: `ARG_MAX`, `LAG`, a ranking, an `ASOF JOIN` within a second, and one-off SQL. For those, `--key` still spreads a key's rows over the milliseconds of one batch.
Across batches, a late row now keeps its time even after a moved one, where 0.7 moved it too while it remembered the key.

An export lists the order beside the rows, as `input_order`, so that `braid run` agrees with the cluster, and programs that read rows see no new field. Raw history keeps it among a row's other fields, so that a replay agrees.

## The agent's own withdrawals

They had the present time, so no archive could bring a route back.

| Option | Verdict |
| --- | --- |
| The newest time of the input | The first plan. It fails the tester's script: the same archive, read again, has announcements from before that time. |
| Withdraw nothing for an archive | Simple, but a recording of RIS Live on a pipe has the same fault, and a stopped pipeline would keep its routes. |
| **The time of the route's own announcement, and a later place** | Chosen. It undoes that row and no other. Its stamp is the present, so it is on time and never expired. |

So the agent keeps a time for each route of each session: 8 bytes, where it had a bit. Its log gets an entry for each announcement with a newer time, and not just for each new route. Routes that 0.7 logged get [the first time that follows its rows](#rows-that-07-saved).

A session's end may have only its second, where announcements have fractions. It then withdraws that second's routes too, at their own times.

## On real nodes

[input-order.py](../checks/campaigns/input-order.py) pipes 12,000 drawn rows through three runs of an agent, and checks two tables: live, after all nodes were killed, from the past, and in `braid run` on an export.
With one seed, 0.7 had 320 of 1,995 keys wrong in each, and this design none.

## Rows that 0.7 saved

Such a row has only its moved `ts`, so it beat a later row of its key whose own time was before that. These were compared on paper.

| Option | Verdict |
| --- | --- |
| Let any row with an order beat every row with none | Rows from `curl` and from sockets have none either, and an archive would undo them. |
| Rank a row with no order 5 s early | The same, for 5 s. |
| Rank each new row no earlier than 0.7's end | An archive would beat newer rows. New rows with different times would tie, and go by their places. |
| **Rank the rows of 0.7's last 5 s in its last millisecond, with their own times in their places' top bits** | Chosen. They follow all of 0.7's rows, precede all later ones, and keep their own order. No node changes. |

Every later run must map those 5 s alike, or a restart would reorder them. So the time stays in the spool for good, as the name of an empty file, which a full disk has room for. Kafka's note has it too, for a successor with no spool.

Release 0.7 saved no own times, so one doubt remains. It may have sent a key's row of 12:00:04 and its successor one of 12:00:02, or the first may have been of 12:00:01. The site holds the same in both. The later in the input wins, as it did with 0.7 on both sides.
For the same reason a key that two agents feed can go by the input for those 5 s. An export shows the mapped times in `input_order`, and their places pass 2^53.

## Costs

1.5 million route changes of 475,000 keys, with own times spread over a second. Each time is a thread's CPU, the best of five passes, in two alternating runs on a machine with more work than cores.

| | 0.7 | Now, rows with no own time | Now, rows with one |
| --- | --- | --- | --- |
| Batch, bytes a row | 47.4 | 47.4 | 52.4 |
| Frame to a table, bytes a row | 4.0 | 4.0 | 7.1 |
| Stored share, bytes a key | 4.2 | 4.2 | 7.5 |
| Table's heap, bytes a key | 36.6 | 36.6 | 39.5 |
| Raw history, bytes a row | 6.1 | 6.1 | 10.0 |
| A query over the table, ns a row | 851, 766 | 747, 831 | 839, 892 |
| A grouping with no table, ns a row | 47, 52 | 48, 50 | 45, 53 |
| Writing raw history, ns a row | 515, 406 | 482, 436 | 758, 726 |

Raw history pays most, since it keeps the order as text. Two columns of its own would be cheaper, and would need a new layout of its files.
A node of 0.7 refuses a batch that has an order, so nodes must be upgraded before agents.
