# A console node that caught up on large results ran both final replicas' nodes out of memory

**Found by** a second independent tester of the core (a model). With results of 3.7 MB, one console node was paused for a minute. Seconds after it woke, the two healthy nodes that served it had died.

**First guess at the cause.** It asked for 64 windows ahead, whatever their size. Each sender read them from its spool at once, and kept them until they had crossed the link.

**A fix that was not enough.** `FrameReceiver` allows no more than 8 MiB ahead, going by the largest recent frame, and at least two windows. Live feeds and backfills both go through it.

**Test.** `LargeResultsTest`: 34 MB were allowed before.

**Cost.** Catching up on large results moves at most 8 MiB in a round trip. The bound is for each console node, so a sender still holds that much for each one that catches up at the same time.

**The script still showed the bug.** We took it for fixed on the strength of the test, and of one rerun that said nothing because its cores were busy. In two later runs both healthy nodes died again. In the one whose logs we kept, that was 2.6 and 3.7 s after the third woke.
The script's verdict was "unclear" there too, because a line that only prints after the restart tripped over an error reply. That hid the crash from the summary. We took the line out, and the verdict is as it was.

**What the logs say.** `ams-2` has no consoles. Its heap went from 199 MB to full in about 4 s, and it failed while reading its spool (`WindowSegment.read`). `lon-2` failed while encoding a `Found` answer (`VersionFeed.answer`).
The woken node ran no replica of those queries, so `PeerFrameFetch`, which allows 64 windows at once, is not the cause here.

**Three guesses, none of them the cause:** a new `FrameReceiver`'s guess of 1 MiB a frame, cancelled transfers that keep their frames, and `Found` answers with no budget.

**What the heap dumps said.** Of 332 MB at `ams-2`, 240 MB were 70 frames for the woken node. Their transfers were not cancelled: it really had allowed 39 windows of each query.
Its limit lay 64 windows after the nodes' start, so it was most likely granted while the frames were still empty, and a limit never comes down.
No receiver can bound bytes that it has not seen. (The first summary of the dump showed the frames under the link's queue, which looked like the second guess. Only the transfers' fields told.)

**Fix.** The sender decides. `SendBudget` counts the frames that all of a node's publications hold. Past 32 MiB, a publication that holds over 128 KiB withdraws its unanswered wants, but for each subscriber's next two windows.
That covers every source and every receiver: live feeds, backfills, `PeerFrameFetch`, stages and tables. No message changed, so it also holds against a subscriber of 0.3.

Two of the guesses were bugs all the same, and are fixed. A cancelled `Transfer` lets go of its frame, and `SendQueue` sweeps out obsolete chunks that never reach its head.
`AnswerBudget` bounds the `Found` answers that are being read or sent, at 2 MiB for a peer and 12 MiB for the node in each of four lanes. A question that finds no room is passed over, and asked again.

**Tests.** `SenderMemoryTest` asks the collector what a sender keeps: 76 MiB before for two greedy subscribers, and 18 MiB of frames that had been skipped. `LargeResultsTest` asks 60 times for one window over a narrow link.
The script holds in both runs since: no node died, and the healthy node's worst delay was 920 and 659 ms.

**Cost.** While a node's budget is spent, large frames move two at a time for each subscriber. Those two are outside the budget, so that nobody waits for a stalled subscriber.
Frames that wait at a hold or a fence (`HeldOutlet`) are still bounded only in windows.
