# High-water marks

When two or three disks of a trio go back to snapshots, the rows are gone. In 0.6 [only the placer could notice](copied-logs.md), and not if it went back too, or if the trio started twice while cut off.
Senders know as well, since they hold the receipts. The difficulty is to tell a mark from before a start from one that the trio gave afterwards, as it sealed the same windows again.

These were weighed on paper, and the last was built.

| A witness echoes | Why, or why not |
| --- | --- |
| The key of its last batch | It is exact to the batch. But a member must compare with its peers before it can trust a miss, and every receipt needs its own signature, or any sender could stop its site. |
| An epoch's random id and a window, like PostgreSQL's timelines | The three must agree on the id, and have it on two disks before it is given out, or one lost disk looks like a lost epoch. |
| A process's id and a window | That was 0.6's. It needed a clock to rule out later processes, and forgot at the second start. |
| **A window alone** | A cold start notes a *gap*, from where the disks end to the present, and nobody ever gives a mark inside it. So a mark there was given before the start. The placer and the senders use the same rule, and a mark is signed once a second. |

`MarkModel` has three members, two windows and three crashes, with any rollback. It needs each of six rules. Two were not in my first sketch: a gap counts only once a peer has agreed to keep quiet, and a member marks only
seals that a ready peer has told it of in the session, since a comparison brings seals without the news of the gap. The model's first run reported a false alarm that was none: a window had been lost which no witness had seen.

My first form also let a sender's mark keep a member from becoming ready, as the catalog's does. Only the member that had heard it waited, and the other two went on and later carried it past the mark. Now a mark is only ever judged against gaps.

The simulator's `MarkCollector` echoes every mark that was ever given, through all storms, and none may stop a trio.

## Waiting for a witness

After a cold start, exports of earlier windows wait until a majority shows that the catalog is current, or a sender's mark fits the disks. Saving, sealing and queries don't wait, since a site that is cut off must go on.
Questions about raw rows need a current catalog already.

## The guesses from files' times stay

Creation times and bookmarks could have gone. But they need no witness, so they alone cover the table trio, senders that echo nothing, and restores that lose under a second. Deleting them would have made those losses silent.
Witnesses at other nodes have since narrowed the last two, but a cluster of three nodes has none, and the table trio no marks.

## Stubs: the last moments, and machines that keep their memory

A mark covers sealed windows, and is judged against a gap. So it missed snapshots from the last second or two, and machines that go back with their memory, which never start. A sender also forgot it at a restart.
The first option above was built after all, beside the marks, once each objection to it had an answer. The others here were weighed on paper.

| Question | Options | Chosen |
| --- | --- | --- |
| What is echoed | A digest of a seal covers memory, but not the last second. Two members' log positions are exact, but there is a pair for each shard, and one disk going back is no loss. | A *stub*: the stream, a hash of the source, and an instant that its batch covers. A resend that is stored under another digest still fits. |
| Who can trust a miss | A member's own index lags its peers'. A seal leaves out late batches, and a source changes its shard. | **An export.** It already promises every batch that had its receipt, or says why it can't. So the audit has no agreement of its own. |
| A signature for each receipt | | Any sender can witness any batch, and what goes back loses its newest. So all get the stub of the loop's newest receipt, and beyond a burst of 20 a loop makes one in 5 ms. |
| An export for each stub | Checking the first request of a connection fails behind a proxy. A serial number is given again after the memory has gone back. | Only stubs from before a *break* are looked up, one for each second. Two members can't go back without a start, a standstill, a clock that is behind the stub, or a new session at the third. |

A stub is held for 5 s before it passes for routine, since a member may hear it before it notices that both peers have gone. It names the window in which its cluster formed, or a sender that moves to a new cluster with the same secret could stop that.
The spool keeps the last marks in its lock file, unsynced.

`LostSealsTest` restores snapshots that are one receipt old. The simulator can't copy a machine's memory, so for that case it shows nodes what they would see: a standstill, and the stub of a batch that they never had.
`MarkCollector` echoes stubs of drawn receipts through every storm, and none may stop a trio. `checks/campaigns/snapshots.py brief` does it on real processes, with an agent that is killed too.

That campaign also showed one export that lacked batches, just after three disks had gone back 12 s. The catalog had gone back with them, so it bore witness at once, and the agent had yet to try again.
The guarantees allowed for that, but a witness was at hand. So in the first 3.5 s after a cold start an export now waits.

Three later episodes lost batches in silence. Each came just after an `accept-loss`, on which the agent stops sending, and exits half a minute later. In the one whose spool I watched, it had no receipt from the lost time,
so that was the case below. The campaign now begins an episode only once the agent has receipts.

The price: an HTTP sender's `Braid-Mark` now changes with each receipt, so the node can't take its requests' heads for repeats. A WebSocket sends it only once. That was not measured.

## Stubs again: every receipt, and a witness that needs no sender

That left four silent cases: one-offs had no stub, a busy loop's last 5 ms had none, a member that crashed after hearing one forgot it, and nothing but a sender could show that machines had gone back with their memory.
I found two more by reading. A receipt that was forwarded had no mark at all, and nor had one in the first moments after a cold start.

Three of them came from one cost: a look-up read a whole window, so it was rationed by guessing at breaks. Now a stub is the stored batch's shard, window and key, which ingest puts into the receipt.
A member's index answers that at once, so every stub is looked up, and the breaks, the hold of 5 s and the ration of one a second are gone. Only a miss compares with the peers.

| Question | Options | Chosen |
| --- | --- | --- |
| A member crashes before its verdict | Sync what it has heard: that needs a record, and its disk may be the next to go back. Hold the receipt: a verdict can wait for a dead peer. | **The receipt's mark carries the echoed one** until some member has accounted for it. The sender keeps the evidence, and its rule is unchanged. |
| The cost of the usual echo | A serial number is given again after the memory has gone back. | A loop remembers the ends of the signatures that it gave as a member, for a second or two. It can't remember one whose batch it has forgotten. |
| A WebSocket echoes only once | | Each message counts as echoing the connection's last mark. Only a node that forwards then asks anybody. |
| No sender echoes | A gap at each standstill: a clock that goes back with its machine shows none. The placer sees a mark fall: not if the site is cut off until it has passed that. | **Each member leaves its newest mark with a node outside the trio,** once a second. That node replaces it only for a member that names it. This also covers the last moments of volumes. |

A sender's stub could also stop a trio a second time, after the operator had told it to go on from one disk. Marks from before that order are now accounted for.

`SnapshotsTest` takes machines back with their memory by running a second world with the same seed. It has not been tried with real virtual machines. On real processes, `checks/campaigns/snapshots.py 1 0 brief` passed its one run.

The price is a signature for each receipt. In a loop that only gives and hears marks, for 5,000 senders on a busy machine, three alternating runs took this thread CPU time for each batch:

| | Before | Now |
| --- | --- | --- |
| No echo | 20, 67 and 75 ns | 400, 446 and 508 ns |
| Each request echoes | 88, 95 and 111 ns | 739, 763 and 957 ns |

A small batch costs about 55 µs in all, so that is 1 to 1.5%. An echo that reaches another node than gave it also costs a look-up at its shard, which was not measured.

## Witnesses that restart

A node held its marks only in memory. So if the whole cluster lost power, and two volumes came back from last night, only a sender could show it. The marks are now in a file, which is written in place at most once for each beat, by the thread that syncs.
An `AtomicFile` would have renamed a file on the node's loop each second. A torn write loses the marks, as every restart did before. `SnapshotsTest.evenIfItLosesPowerWithTheTrio` failed before. The sync's cost was not measured.

## What is left

No design removes this:

| The histories | What every node and sender sees |
| --- | --- |
| The power fails at time T, or the machines pause. / The trio runs on, and then goes back to T. Its senders echo nothing, or end and leave no spool. Every other node that heard of a later receipt or seal has gone back too, or there is none. | The same bytes, and no message that is later than T. |

One case is a limit of this design. A witness keeps only its last mark, since what goes back loses its newest batches. But a third member can have that batch and lack an earlier one, if it was away or is still catching up.
An awaited source's gap then counts as missing, and a sealed batch fails exports. A one-off or a late batch shows nowhere. A sender could keep every mark until a later one says that its window is sealed, but it can't tell when to show them all,
and a held window makes them thousands. A trio also keeps only its last eight gaps.

I looked for one mark that covers every earlier receipt, on paper.

| It would hold | What it misses |
| --- | --- |
| How far each member has synced, judged against gaps of milliseconds | Machines that keep their memory note no gap. |
| The head of a chain of the taker's blocks, for 16 bytes a batch | Receipts of other nodes and shards |
| Each echoed stub, until all three have its batch | The chain has no bound while a member is dead. |
| Nothing more, but one-offs and late batches wait for three copies or a seal | A backlog would drain at a batch a second beside a dead member. |

All miss two requests that are under way at once, at different nodes. Neither node knows of the other's batch as it answers, so a sender that keeps one mark drops the only evidence of the other. The cure is at the sender.

We looked again for a small rule, on paper, and found none. So it stays a known issue: a better design would remove it.

| Rule | What it misses or costs |
| --- | --- |
| A sender keeps each late or one-off mark, and shows it once more after its window is sealed | The third member may have closed that window without the batch, and then no later mark lies in a gap. A WebSocket has no way to show them. |
| A mark carries the newest stub of each pair of members | The third catches up out of order, and may have just that one. |
| Stop if a member lacks a witnessed batch that it had acknowledged, and another has restarted | That is one old disk and one power loss, which a trio must survive. |

The design to try judges disks, and not batches. It has [since been built](serials.md), with witnesses for the table trio. A mark would hold how far each member's log was synced, as far as its giver knows, and witnesses would keep the greatest of each. A member whose log is shorter then knows that its disk is old, whatever the third holds,
and two such members already stop a trio. It changes the mark, the sender's rule and what a start notes.

The table trio has no witnesses either, by [an earlier choice](copied-logs.md): a stop there costs every row. The placer's note of a member that has been away for 10 s is all that guards it.
