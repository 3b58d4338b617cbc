# Marks that judge each disk

A [mark](high-water-marks.md) named the batch of one receipt, and a witness keeps one mark. So two disks could go back and lose an earlier batch, while the third member had the named one. The table trio had no witnesses at all.
A tester showed both losses on real processes.

## What a mark says of a disk

Each sync puts a *serial* number on its disk. Members tell each other the greatest that they know of all three, and a mark carries those. These were weighed on paper.

| A disk's progress is | Why, or why not |
| --- | --- |
| One time for the whole trio, judged against the middle disk | A member that was merely away looks as old as a snapshot. One old disk would stop a trio. |
| The log's position | It is used again after a rollback, so a later mark looks like a lost one. A start also writes, so a second start hides the first. |
| A run's id and a count | It needs no clock. But an unknown id doesn't say at which start it was lost. |
| **A count that stands still until the member has merged, and then skips to the time** | A skipped serial is never given afterwards, whatever the clock says. A wrong clock can only hide an old disk. |

## When two old disks are a loss

The first plan was to stop for any two disks that a mark shows old. That is wrong: the manual tells operators to restore one disk at a time, and a mark from before then shows all three old, with nothing lost.
A batch leaves both its disks only if neither member merged from the other's good one. So a member notes a *joint start* when it merges from a peer that is starting too, and only two skips of one such start count.
An heir has no skip, since an empty disk is no fault in it.

| The trio then | Why, or why not |
| --- | --- |
| Stops as for a lost seal, until `accept-loss` | That gives up all earlier batches, or every row of every table, perhaps for no loss at all. |
| **Stops as for two disks that it knows to be old** | `stop-waiting` keeps what is left. At a site's trio, a lost seal or stub still takes `accept-loss`. |

## Two requests at once

A sender keeps one mark for each trio, so two nodes' receipts can replace each other. Naming marks by node would triple them, against a limit of 15 in a header, and senders would keep the names of former members for good.
Instead a member takes in the serials of each mark that it is shown, so the next receipt covers the echoed one. Two receipts that are under way at once still don't cover each other. The members' own witnesses do, within a second.

We had hoped that a third member which stays up would always be a witness. It hears serials only with other messages, so it can lag by a second. It is one for anything older.

## The table trio

It has no sender that could echo, and the tester's power cut came under a second after the `INSERT`.

| A change is witnessed | Why, or why not |
| --- | --- |
| With the next beat, as at a site | The last second stays silent. |
| At once, without waiting | The last few milliseconds do. |
| **Before its answer, by the nearest node outside the trio** | Built. That is usually at the writer's own site. The other members' sites get the mark too, unawaited, in case whole sites go back. |

A witness that takes over 300 ms is not waited for until it is prompt again. Two members that start together ask their witnesses before they seal, or consoles would get the lost window again in the meantime.
Sites' trios don't wait, since a site that is cut off must go on.

### Going on with the rows that are left

My first form only cleared the alarm. A test with a join then showed a query that kept the lost row for good, since some of its replicas had run throughout. 0.7's order to go on from one disk had the same flaw.
So members report the order, and the placer stops every query that reads such a table. A mend reads the table afresh. The catalog's mark for the trio moves past the loss in the same version, so that this happens once.

With that, the order is also safe to allow when the catalog's mark is ahead of all three disks. There 0.7 had only `accept-loss`, which gave up every row for the sake of the last few.
A site's trio still refuses, since consoles have had its lost windows.

## The model

`SerialModel` has three members, two batches and three crashes, with any rollback. It finds both losses under 0.7's rules, and needs each of nine. I wrote it after the code.
Its first run found a loss that the code doesn't have: my model's witness dropped a mark before it had been judged. That is now one of the rules.

## False alarms

`DrawnSnapshotsTest` crashes members together, takes one disk at a time back to any earlier moment, and shows the trio every mark. One of its first 10,200 seeds stopped a sound trio.
A snapshot had a write whose sync never ended, and that a power loss then dropped. The member later started on that snapshot, and told its peers the serial that it found, which lay in a skip of its own. The model has no unsynced writes, and missed it.
A member now tells only serials that its own process has counted and synced. `SnapshotsTest.aSnapshotWithAWriteThatNobodyHeardOf…` failed before. All 10,200 seeds then passed.

## What it costs

| | Cost |
| --- | --- |
| Availability | Two disks that go back together stop the trio even if nothing was lost. In 0.7 that took snapshots a second or two old. The table trio's joint start waits up to 10 s for a witness that is down. One change waits 300 ms when a witness fails. |
| Speed | A turn of changes to a table takes one more round trip and sync, at the nearest node. Not measured on real machines. |
| Bytes | By count: a record of about 16 bytes with each sync, 34 more in each message between members, and 45 more characters in a mark. |
| Formats | A new record and footer in the log, which 0.7 can't read. Marks of 0.7 are still heard. An upgrade that changes the protocol empties the file `witnessed`, until each member's next receipt. |

## The campaign of snapshots

`checks/campaigns/snapshots.py` no longer waits for the agent's receipts, and passed its one run of ten episodes. That run has a quiet episode after each loss, so we also ran seven losses in a row. Two of them went on in silence, as before.
After `accept-loss` the agent meets a 422 for its backlog, sends nothing more, and exits. It had no receipt from the lost time, the other probe echoes nothing, and all three nodes of the cluster went back. So there was no witness, and no rule of the trio's could help.
An agent that skipped such batches would have been one.

## What is left

- A member's skip ends when it has merged the live windows. A second disk that goes back before `ingest-history-incomplete` has cleared is judged only by stubs and seals.
- Each shard has its own serials, and a mark has one shard's. A member that synced only another shard's batch since its snapshot looks sound.
- Machines that go back with their memory make no start, so only stubs judge them.
- A trio keeps its last eight joint starts.
