# IPv4 addresses in IPv6 form

A probe with a dual-stack socket reports `192.0.2.7` as `::ffff:192.0.2.7` (RFC 4291, 2.5.5.2). Braid took that for IPv6, so the shipped view
put every such target into the one prefix `::/48`, and no route covered it.

| Where to convert | Outcome |
| --- | --- |
| In the text parser | It misses binary batches and all that is stored. It also changes a batch's bytes, which are its identity: a batch that is sent again across the upgrade would get 409, and a one-off would count twice. |
| In the batch decoder | It covers stored and binary batches, but exports would differ from what was sent, and a line that is posted back would be another batch. |
| In `PREFIX` alone | Equality, joins, `FAMILY` and `CONTAINS` would still disagree. |
| **Where a value enters a query** | Chosen. The scan, casts, literals and a function's result convert; batches, receipts and exports stay as they were. |

The first idea was the parser, as the smallest change; reading how identity is computed ruled it out before it was built. The scan makes one more pass over
an address column that the query reads, with a branch that is never taken for ordinary data. Its cost was not timed. Whatever else comes to read
batches for a query must call `NetColumn.unmap` too.

A prefix of 96 bits or more in that range converts as well, so that it still contains its addresses. A shorter one, such as `::/0`, no longer contains them.

A checkpointed table holds computed rows, not input, so a key that 0.4 computed from a mapped address can't be told from a true one in general (`::/48`).
Those rows stay until the query is dropped, which the changelog says.
