# Tables with a primary key

## The problem

Customers and their rules are reference data, which people change one row at a time. The only ways were a fixed table, whose every change replaced all its queries, or a stream with a `LATEST`, ordered by its senders' clocks.

A table with a primary key is the `LATEST` of a stream of its own, so plans, shares, compaction and seeds serve it as they are, and a stage gets only each window's changes. Two things were open: whose log it is, and what orders the changes.

## Whose log

| Option | Verdict |
| --- | --- |
| The catalog | No. It holds 12 MiB and goes to every node. A window may not depend on when a replica heard of a version, so each `INSERT` would need a hold and a handover. |
| The trio of some site | No. Suspending that site must not take the rows, so its loss would stall every reader, the regional feeds that exist for such a loss too. |
| **A trio of its own, at three sites** | Chosen. Trios could already have members elsewhere. A change costs round trips between near sites, and a reader has a second's slack, since it takes changes a window later. |

No version counts that trio among its own. So suspensions, `leave_out_after` and the rules for finishing windows never see it, and only the code that moves frames needed a case for it.

## What orders changes

| Option | Verdict |
| --- | --- |
| The trio's time stamp | No. Within one window, a clock that steps back swaps two acknowledged changes. |
| The window alone, with the reply after its seal | Right, but one change a second for a client. |
| A counter at the placer | No. A deposed placer can still acknowledge, a request that is forwarded again runs twice, and no change could be made without a quorum of the catalog. |
| **Read the open windows, and take the next number** | Chosen. An export already has every acknowledged batch, and settles those under way. A number begins with its window, so nothing older need be read. |

- **A deletion carries the order of the row that it saw,** and wins the tie. With a new number, it could remove a row that was inserted between its read and its write, and that its condition doesn't match.
- **A late try keeps its number,** and moves only to a later window. My first version read again and renumbered, so a request that its client had given up on could overwrite what the client did next.
- **`INSERT` has a parser of its own,** for constants only. Calcite takes seconds for a large `VALUES`, and has to be loaded first.

## A request that was held up

One that had yet to read, say at a node that was cut off, took the next number up to 30 s later, and overwrote what its client had done since.

| Option | Verdict |
| --- | --- |
| An idempotency key | It helps only a client that sends one, and never gives up. |
| Drop a request whose client has hung up | After a cut, the node hears its trio before it hears that. |
| Refuse any request that has waited for a second | Every large load, and every change during a failover, would fail. |
| Read again, and refuse if its rows have changed | A change that is between its read and its save is missed, and loses. |
| **Number it by when it arrived,** on the trio's clock | Chosen. The node measures only how long ago that was. |

The number still follows all saved ones up to 750 ms later, so requests that race need no good clock. If a saved change to one of its keys lies beyond that, the request is refused, and not quietly overridden.
So a wrong clock can cause a refusal, but can't swap two acknowledged changes. The price is that a slow `DELETE` of rows that others keep changing is refused each time.

## Figures

Three nodes on one shared machine, one run, through `curl` and the command line:

| | |
| --- | --- |
| `INSERT` of one row, into a small table; into one of 30,000 | 25 ms; 62 ms |
| `DELETE` by a condition, of 30 rows in 30,000; of 300 in 300,000 | 85 ms; 990 ms |
| `braid table load` of 30,000 rows; of 300,000, with the command's start | 1.9 s; 3.6 s |

76 variants of a CSV file, as people and spreadsheets save them, gave no silent misreading: each loaded as meant, or was refused with its line and cause.
`checks/tables/changes-under-faults.py` checks every window against the replies while the trio's members are killed, paused and emptied. On nine nodes at three sites, with no delay between them and 30,000 rows,
1,095 changes gave no wrong or missing window. An `INSERT` took 36 ms at the median and a `DELETE` 164 ms. `from_window` began 0.6 s after sending at the median, 2.2 s at the 99th percentile, and 12.7 s at worst.
A later run had 8.9 s at the 99th percentile. I expected the cause in how batches are stamped, but it was the read before: a node always asked the trio's first member, and waited 6 s for it, or 15 s for a page.
Now it asks the next after 0.3 s. That alone gave 1.9 s, and 8.1 s at worst, in one run. Those times include requests sent to the node that was paused for 8 s.
The simulator then showed a second wait of 3 s, where a member compared its log with a peer that had just died. It now asks the other after 0.25 s.

## Next

- A `DELETE` fetches the whole table, even by its key. One by the whole key could be written blind.
- A deleted key is never forgotten. With one share, it could be once the log has expired past it.
- The cluster file's scripts can't insert. That needs a first batch that the placer sends until it is saved.
- A stream that a site ingests can't be dropped, since a site can't yet give one up: its sources would look like an outage, and its saved batches need their columns.
- The members are chosen once, near the placer. Draining one doesn't move its seat; `nodes replace` does.
