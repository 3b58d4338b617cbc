# A query's life, and the placer's passes

## The problem

Versions, suspensions and feeds had 47 of 316 bugs. A query's state was spread over null tests of a handover's fields. Seventeen passes edited one draft while reading the state from before it, so each had its own
guards against the others. And three operations lived only in the placer's memory: a suspension's force, the rest of a script that replaces a query, and a disputed window.

## What changed

- `QueryLife` names seven states, derived from the catalog, and has the one table of transitions. Every change goes through `step`, which refuses an event that the state doesn't allow and checks where it led.
- `VersionLife` does the same for each version, with six states. Every pass's edit is checked against its table before it is proposed.
- `PendingOperationsTest` restarts the placer after every step of eight operations. All ended at the first try. What a placer still remembers is timers, measurements and plans, which the next one makes again.
- The three operations are in the catalog. A script is stored as its text, and a new placer plans it again. Storing its effect instead would have needed a second way to create queries.
- Any pass only notes a failure. `Stops` acts on it when the query's state allows, so four passes no longer know of handovers.
- `Handovers` had 565 lines and five jobs. It is now `Handovers`, `HandoverJudge`, `Replacements`, `Stops` and `Patience`. The lines did not get fewer.

## Passes in any order

| Option | Why not |
| --- | --- |
| Each pass edits its own draft, and the drafts are merged | Disjoint edits can still conflict: one lets input expire while another starts a version that needs it. |
| One pass for each version of the catalog | Right, but a fault wakes several passes, and each would wait for a round across oceans. |
| **Each pass sees the state that the last one left, and all go into one version** | Chosen |

That is a serial order of whole states, so no order can be wrong. It is drawn anew for each round, in real clusters too, so every simulator seed tests that. A pass that adds versions ends its round, since they have no replicas yet.
Eight guards against half-edited drafts went. One of them had let any waiting handover keep every other query's old versions from retiring.

All 465 scripted tests of control and the simulator that ran passed the first time in random order, but for one that an earlier change had outdated. Of 899 fresh seeds, one failed, by a late row under the closing rule of that time.

## What stays: a new site beside a silent one

A new site stays shut while some query reads only a console site that is silent. That site may only be cut off, and still be giving windows. If the new site opened, those windows would lack rows with on-time receipts, and couldn't say so.
No message tells a cut from a site that is off. A lease would, but then results would stop without a placer. A promise made at the suspension is lost with an old disk. So it takes an operator's word, which `site add` asks for.

Three narrower ways were weighed for a site that heard of its suspension before it fell silent. None was built.

| Option | Why not |
| --- | --- |
| A lease only for the queries that read suspended sites alone | It is sound. But a suspended site's own results would stop a minute into any cut, or without a placer. That trades one command for two new waits in faults. The stalled query would need the command anyway. |
| Such queries' windows say "only these sites" from the suspension on | Also sound. Every client, sink and table of history would need a new label, and the stalled query would still need the command. |
| Take the suspension for the operator's word | A cut-off site is suspended just so that both sides go on. `RetiredSiteTest.aSiteThatIsOnlyCutOffKeepsItsFeedBesideANewSite` is the same history from outside, and its windows would be wrong. |
