# A write that holds only if its row is unchanged

A customer's page read a rule and then wrote the whole row, which undid any change between the two.

| Option | Verdict |
| --- | --- |
| Keep mutes in a table of their own | Two edits would still race, and every user of the recipe would need an upgrade step. |
| Write only the changed columns | A table keeps whole rows, so the node would read and write in the page's place. |
| Compare at the node, and write | That narrows the gap, but two nodes can both find the row unchanged. |
| **Claim the key, read again, compare, and write with an early number** | Chosen. |

The [claim](tenants.md#two-tenants-one-key) orders swaps among themselves: each writes before it reads, so at least one sees the other and gets 409. Both may, and the page tries again after a random pause. A claim whose node has died blocks swaps of its key for 10 s.

Ordinary changes claim nothing, and shouldn't pay two more round trips. So a swap takes the place just after the last change to its key that it has seen: that one's number and writer, and the next step. An `INSERT` or a `DELETE` by key that it missed then wins, as if it had come just after.

| How early | Verdict |
| --- | --- |
| 750 ms before its arrival | Built first, and [wrong](bugs/swap-undoes-a-slow-insert.md). A far change takes longer. |
| The seen change's number, plus one | No. An `INSERT` that has seen the same change can get that number too. |
| As early as the row, however old | No. A table forgets a deleted key once no lower number can come, which is after ten minutes. |
| Wait for every earlier `INSERT`, as a `DELETE` does | No. A `DELETE` by key has no intent, and every slow `INSERT` would be refused. |
| **At most 2 minutes early, or 5 s if there is no row** | Chosen. |

A swap from null must beat its key's last deletion, and sees only those of the last 10 s. A `DELETE` that it misses does no harm, but an `INSERT` that came 4 s or more before it might lose. Each saves an intent or a claim before it reads, so one sees the other. The swap then gets 409, or the `INSERT` 503.

A `DELETE` by a condition removes only the very row that it read, so in the first draft a swap that raced with it survived. But it saves an [intent](order-of-changes.md) before it reads. A swap that sees the intent gets 409, and a `DELETE` that sees the claim waits.
