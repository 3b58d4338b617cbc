# Suspected losses and wrong answers

Testers (models) had left these as leads. Those that were ruled out were judged by reading.

## Around disks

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

## The others

| Lead | Outcome |
| --- | --- |
| A refill installs rows beside a file that questions have filled, so they count twice | Ruled out. `Archive.install` takes no piece that overlaps another, and a question skips those that overlap the open one. |
| Two loads of a table at different nodes leave the rows of both | Fixed by [the one writer](one-writer.md). |
| A restore starts queries on empty tables | Fixed. It [fills them first](restores.md). |
| `SELECT` and `DELETE` compare addresses differently, and `INSERT` obeys an offset that PostgreSQL drops | Fixed with the dialect. |
| Nodes hold different thousands of a query's alerts | Ruled out for one tenant, whose limit is now a whole window's rows. Past a query's 60,000, or the heap's share, nodes can still differ. |
| A typed sink that restarts during a restore fills the empty table | Ruled out. A new sink waits at an empty table too, unless it is given `--from`. |
| An export that fails midway is left short | Ruled out. Its file gets its name only when it is whole. |
| A tenant called `ingest` is revoked with that role's tokens | Fixed. Its token needs a name. |
| Seed 145 gave a source up wrongly at 8b30aa9d | That rule of closing is gone, and the check still runs on every seed. |
| Seed 51000704 failed with `table-unsafe` at d4c1b238 | A false alarm, traced there. The baseline had passed one window that the check's reader had yet to read. All seven console nodes had it, and three had synced it. |
| A replaced member with a frozen disk made probes late | Ruled out under the lease. In 20 seeds of `MembershipTest`, probes of three habits start at such a node, and none is late. |
| A false `ingest-history-lost`, from a stale greeting | Shown and fixed (`LostDisksTest`). A member that was behind took on its peers' closes, and so moved the point that its own greeting was judged by. Its progress now counts only once it is ready. That of a young trio [was fixed before](bugs/young-trio-stops-for-one-disk.md). |
| A console node that restarts after a long stall gives 410 for windows that the others have | Shown and fixed (`RetentionTest`). The minute that a rush of windows gets was only in memory. A starting node now asks a peer for it. Keeping all from its own disk's end would have had a node that was long away seek windows that are gone. |

## The last pass

Every lead that was left was read for a loss or a wrong answer. Those that remain are waits, refusals, costs and untried cases.

| Lead | Outcome |
| --- | --- |
| Forcing a fencer's replacement allows a second trio | [Shown](lent-seats.md#a-second-trio), and now a stated limit. A case with no force is fixed. |
| History's reserve counts a log on another volume, so a small data disk keeps no history | Shown and fixed (`KeepingTest`). |
| `query list` at a node on another cluster's data shows that cluster's queries | Shown and fixed (`IdentityTest`). A node that has met a stranger, and that nobody has vouched for, refuses commands. |
| The page counts regions with only consoles, so a rule can ask for too many and never fire | Fixed. No test has such a region. |
| An export that waits its turn outlasts its remote pages | Ruled out. A page of a forgotten export fails it, and only an empty page ends one. |
| An exception in one gap ends a refill's round | True, and no loss. The node warns `history-incomplete`, and a former keeper deletes only what its heirs no longer want. |
| After a dropped query, a 410 names an older window than was asked for | Ruled out. That answer is now given only for a window before the one that it names. |
| Windows that are sealed without two lost disks need not count a missing source | Ruled out. `RestoredFilesTest` demands it. |
| A false `ingest-history-lost` in six churning seeds | That was [the young trio](bugs/young-trio-stops-for-one-disk.md). |
| Two Kafka sinks with one start both go on | They share a `transactional.id`, so the broker shuts one out at a time. It is a stall. |
| An agent reports lines as skipped after a bad element of an array | It says too much, and sends the rows. |
| A leftover from a clock far ahead keeps a killed run from being ended | The site then waits for one lease. No row is concerned. |
| `benchmarks/storm` twice had late batches | Not proved either way. Its probes broke their declared time then, and have had none since they keep it. |
