# Suspected losses around disks

Testers (models) had left these as leads. Those that were ruled out were judged by reading.

| Lead | Outcome |
| --- | --- |
| A third member that stays ready exports without the batches that the other two have lost | Fixed. A member with no ready peer exports nothing, and it learns of their gap if they go on (`LostSealsTest`). |
| A former keeper that has just restarted is removed with one copy left | `nodes remove` refused already, but the list of nodes showed no reason to wait. While it doesn't know what it has, it now counts as having everything there too (`InventoryTest`). |
| The force that a retired site's lender needs also skips the checks of its own trio | Fixed, while the lender runs (`RetiredSiteTest`). |
| A cut that outlasts the retention hides a loss | True, and now among the stated limits. Senders at the site show the loss during the cut. |
| A third member with no room can't note a peer's run | Ruled out. It keeps that in memory, and vouches only while it runs. |
| A machine that goes back with its memory stops a sound trio | The rule that compared processes is gone. |
| Raw rows of a span that `accept-loss` gave up are answered, and later refused | They stay without the lost batches, as the runbook says of that order. A refusal is no wrong answer. |
| `Refill.peerLacksBefore` outlives a session | Ruled out. Each session renews it, and a member that is away can't have been filled meanwhile. |
| A site that is cut off during `ADD COLUMN` drops or rejects the new values | Ruled out. Other fields are saved, and the new column has them. A row that is rejected is named in its receipt. |
| `SELECT *` at a node that is cut off omits a new column | Ruled out. The answer names its columns, and is exact for them. |
| After `stop-waiting`, whole windows count a missing source | That order can't know that they are whole. The runbook says so. |
| A node of 0.3 is taken to have every ended version | No such node can be in a cluster. |
