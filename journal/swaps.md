# A write that holds only if its row is unchanged

A customer's page read a rule and then wrote the whole row, which undid any change between the two.

| Option | Verdict |
| --- | --- |
| Keep mutes in a table of their own | Two edits would still race, and every user of the recipe would need an upgrade step. |
| Write only the changed columns | A table keeps whole rows, so the node would read and write in the page's place. |
| Compare at the node, and write | That narrows the gap, but two nodes can both find the row unchanged. |
| **Claim the key, read again, compare, and write with an early number** | Chosen. |

The [claim](tenants.md#two-tenants-one-key) orders swaps among themselves: each writes before it reads, so at least one sees the other and gets 409. Both may, and the page tries again after a random pause. A claim whose node has died blocks swaps of its key for 10 s.

Ordinary changes claim nothing, and shouldn't pay two more round trips. So a swap's number is from 750 ms before its arrival, or just above those that it has seen for its key. An `INSERT` or a `DELETE` by key that it missed then wins, as if it had come just after.

A `DELETE` by a condition removes only the very row that it read, so in the first draft a swap that raced with it survived. But it saves an [intent](order-of-changes.md) before it reads. A swap that sees the intent gets 409, and a `DELETE` that sees the claim waits.
