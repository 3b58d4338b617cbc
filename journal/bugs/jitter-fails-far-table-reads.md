# A table's read was given up while its parts were coming

**Found by** an independent tester (a model). With 50 ms of jitter, 8 of 11 reads of 3.6 MB at a far node got 503. On a busy machine, so did `customers/many-full-tenants-refuse-backups`.

**Cause.** Four places each gave a whole read a fixed time: 6 s in `TableSession`, 5 s in `TableCuts`, 20 s in `TablePages` and 8 s in the CLI. Our [new rate for fetches](../fetches.md) made far reads slower than that. The node's own computing counted too.

**Fix.** One class, `Patience`, gives a read up after 6 s with no progress, or when its client has left. Each arriving packet is progress, and so is computing. A member that is dividing a table tells the nodes that ask for a tenant's part.
Our first fix stopped there, and the script of many tenants failed again: a member can compact its log for longer than 6 s before the first part leaves. It now says so whenever the reader repeats its demand.
The members' logs showed a third cause. A reader needs room for all the changes since the last checkpoint, and after a large load it had to wait up to a minute for the next. A reader that finds no room now causes a checkpoint at once.
A member's copy of a table had the same fault, with 20 s for each part. It now counts packets too.
The CLI waits for rows as long as the node answers a simple question. In one run a part of the restore got 429, which ended it, so a backup or restore now asks again for 30 s.

A read can now last minutes. So changes that read no rows pass it, and [its turn ends after 6 s](slow-read-shuts-out-other-tables.md).

**Test.** `TenantNeighboursTest.aReadLastsAsLongAsItsPartsComeAndHoldsUpNoInsertion` and `aReadLastsAsLongAsBusyMembersPrepareIt`, `BackupsTest.aPartThatFindsNoRoomIsSentAgain`, and the two scripts.

**Cost.** A change still has 20 s in all. We blamed those when the restore of many tenants got 503, wrongly: [the members' checkpoints found no room](second-of-changes-blocks-a-table.md).
That script stays open. It held twice with the checkpoint's fix alone, and failed twice on the build that followed. The one message that we kept said that the heap had room for only 12 MiB of the table's rows. We guess that the node's own checkpoint held the rest. Jitter [still slows a fetch](../fetches.md#a-second-try-at-jitter).
