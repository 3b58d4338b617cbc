# One writer for a table's changes

## The problem

[Any node made its own changes](order-of-changes.md), and numbered them by when their requests had arrived. That left one known bug, and much machinery.

- A request that a network or proxy held up looked new, so an unanswered `INSERT` could undo a later `DELETE`.
- Writers that couldn't see each other needed intents, claims on keys, early numbers for swaps and traces, each with its own timing rule. Testers kept finding races between those: two loads that both remained, a swap that a slow `INSERT` undid, a quota that racing changes passed.

## Who makes the changes

| Option | Verdict |
| --- | --- |
| Keep the design, and let a version stand for the arrival | Weighed. It is about 60 lines, but orders by clocks still, and deletes nothing. |
| A member hands out turns, and each node still reads and saves | Weighed. A turn would last three or four round trips of the farthest node, and any node's failure would hold its table. |
| No writer: batches that follow the same change overlap, so [only one counts](overlapping-batches.md) | Weighed. It needs no failover, but all tenants of a table would share one chain, and tables would come to depend on how sources are awaited. |
| **One member makes them all, in windows that it holds** | Chosen |

A batch that misses its window counts nowhere. That is a fence which the trio already has, and which needs no clock: a writer may save only in windows that it has bid for in the log, and its successor reads once those are sealed.
If a writer can't learn a batch's fate, it ends its own term, and the seal settles it.

### Failover took three designs

`TenantChangeTest` sends 1,000 changes from seven sites while each member of the trio dies. Under ten may take over 2 s to count, and none 3 s. [The two that lost](../experiments/writer-terms) are kept.

| Design | Outcome |
| --- | --- |
| Bid a window ahead, and let a successor begin once the last is sealed | Right in `OneWriterTest`. By arithmetic a death cost up to 4 s, so I didn't run the other test. |
| Bid for a window only as it begins | About 35 changes took over 2 s, and one 3.06 s. After the seal there were still a reading, a bid, a reading and two trips to the request's node. |
| **The successor bids for the window after its rival's last at once, and takes requests while it waits for the seal. A node that knows the writer sends without asking first.** | Passes |

Two terms can then run side by side for a moment, which I nearly missed. The older one may refuse a request that the newer one goes on to make, so a node believes only the refusal of the last term that it sent to. The newer one gives no version until the older one's windows are sealed.

A request that an earlier term has saved is found in the log. I first answered such a `DELETE` with 503, since its count was lost, and `SwapTest` failed on a change that had taken effect with no 200. The counts are now saved with the changes.

Any member that is urged now deposes the writer, even one that has only stalled. A large load could then begin again for ever, so large and old requests get their windows in advance, up to 8 s. That is also how long changes wait if the writer dies during one.

### Callers behind a cut took turns to depose the writer

The test passed by its seed's luck. When other traffic shifted the timing it failed, and so did four of eight seeds, with up to 17 slow changes and 3.6 s. We had blamed the writer's death, which costs 3 to 9.
A log of the terms showed the rest. A node behind a fresh cut heard one member before it heard the writer, and urged that one. Then it did the same with the next. Each new term cost every tenant a window or two.

Now a writer that is in demand sends the other members a beat, and a member that has heard one in the last 250 ms ignores an urging, unless the caller has waited 2 s. The beats of a dead writer end sooner than a caller notices, so that failover is no slower.
Twelve seeds give 3 to 9 slow changes, and at most 2.6 s. Asking the writer when urged would have needed no beats, but adds a round trip and a silence to every real failover.

## Versions

A version is a number from the writer's own counter, which runs through all tables and terms. So a client needs one call, and need not know which tables its script changes.
A change is stale only if it would undo something: a change since has one of its keys, or it inserts after a `DELETE` by a condition. A version of the whole table would have let one busy tenant starve the rest.
The counter moves by the microsecond, so that it doesn't tell a tenant how many changes others make.

At first a version was simply the counter's next number, which passed changes that were numbered but not yet saved. An independent tester (a model) took a version, read a row and wrote it back: 13 of 141 values were saved twice.
I had only thought of changes that are *sent* later. A version is now below every change that is under way, and its call waits up to a second for those.

### A client that sends none

These two histories give a node the same bytes at the same times:

1. A client sends A, gives it up, and sends B. A proxy delivers A after B.
2. A client sends B, and then A.

A must lose in the first, and win in the second. So nothing can be promised about the way to the node. I meant to delete the dating of requests too, but 0.6 promised such clients that a paused or cut-off node undoes nothing, and
autocommit at the PostgreSQL port can never send a version. So the date stays, as a stand-in for a version: it can only get a change refused, and orders nothing.

| For transactions at that port | Verdict |
| --- | --- |
| Take a version at the first statement | No. Any other client's `DELETE` by a condition would then fail every transaction that is open. |
| **Date the `COMMIT` by the reply before it** | Chosen. Only a transaction that idles for 0.75 s can be refused. |

## Tenants' keys

Without the tenant column in the key, a refusal tells a tenant that another has that key. A script can't create such a table any more. Stored ones open whole, and tenants may read them but not change them.
Adding the column to the key at the upgrade was the alternative. It would have let two rows share what queries take for a key. A cluster file may still declare one, since a backup's rows go only into a table of the same shape.

## Checks

| Check | What it shows |
| --- | --- |
| `OneWriterTest` | Six clients raise a counter by swaps, while members die, pause, lose power and are cut off. No value is acknowledged twice, and no read or window goes back. |
| `ChangeOrderTest`, `DrawnChangesTest`, `SwapTest`, `KeyedTableTest` | The first design's checks hold as they were, apart from tables whose key lacks the tenant column. |
| `held-change-undoes-a-later-one.py` | A proxy holds the command line's `INSERT`, and a `COMMIT`. It fails on 0.6. |

I planted two bugs by hand, since the drawn simulation has no tables with a primary key. With a writer that sees no rival, three of four seeds of `OneWriterTest` failed.
With one that reads before its predecessor's windows are sealed, none of four did: that needs a deposed writer which still saves, and the test's faults rarely leave one.

The source is no smaller for this. About 2,300 lines went and as many came, since terms, handing requests over and versions cost what intents and claims did.

## Leads that were settled

| Lead | Outcome |
| --- | --- |
| Racing `PUT`s; a claim that outlives its node; an `INSERT` that undoes a swap; keys digested as they were sent | Gone with the numbers and claims. Keys are compared by their meaning. |
| A `DELETE` by a time or decimal key counts as one by a condition | It does, and its trace refuses the slow `INSERT`. |
| `table load` takes a mapped address for another key | By reading, no longer: it compares keys by their meaning. `1e400` is refused by the node, and changes nothing. |
| The page rounds a large threshold; two column names become `?`; alerts resolve when all consoles restart | By reading, mended since: the page keeps digits, such names are refused, and a node asks Alertmanager what still fires. The recipe now says when a bad second counts. |
| `customers.sql` unmutes an alert whose rule was changed, muted and deleted | True. It now goes by the last second in which the rule existed. |
| A sink advises `--from` for a stopped query; a Kafka sink with a fixed `--from` delivers expired windows again | It now says to mend the query. It goes back to `--from` only when it starts. |
