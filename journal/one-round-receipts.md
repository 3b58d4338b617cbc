# A receipt after one round of syncs

## The problem

A receipt took a sync at home, a request for the peers' word, and then an [endorsement](overlapping-batches.md) that was synced at two members. Each sync waited for the pacer, and for the one before it.
On a busy trio the median receipt took 40 ms and more, so any wait for a core pushed it past the probes' hedge at 50 ms. Every batch then came twice.

## The request for a peer's word

A peer answered only when asked, and was asked only after the taker's own sync. That kept the letter of the rule that a member syncs before it asks. The danger is an answer that outlives the peer's disk.
But sessions already fence that off: a merge begins with a new session, which voids all that the earlier life said. The model of sealing has always given a receipt on *any* two on-time copies, one of them perhaps a delayed message, whichever was synced first.
So it needed no change, and the request is gone.

## The endorsement

"All three hold it" is not enough. A member's abandoned disk can come back with a rival, and two members that each hold another batch first can't tell which of their disks went back.
Fast Paxos has the same shape: a fast quorum of three can be recovered from two only if neither forgets.

| Option | Why, or why not |
| --- | --- |
| Give each source an owner | Any member takes any batch, and a hedge is useful just when the owner is slow. It also needs a change of owner, with its own agreement. |
| Endorse after the receipt | The taker may die first, so the gap needs an answer anyway. With that answer the record is needless: a vote, a seal or a late batch's notice names the batch within a second. |
| A flag in the batch's record, left out while a member is away so that two could always settle | Built in the model, which broke it in 12 steps: an old disk has the batch without the flag, no merge restores that, and a second disk is lost later. |
| A member *claims* whichever rival comes first in its log (chosen) | It costs no byte and no lookup, and holds for the logs of earlier releases. |

A batch that all three claim gets its receipt. In a dispute each member tells its *stance* on each batch, for that session only. A batch may have had such a receipt if at most one witness fails to claim it, and none *refutes* it.
A member refutes a batch that reached it after its merge, and after the rival: had an earlier disk of its claimed that batch, the merge would have brought it.

So in an ordinary race each member refutes the other's batch, and two settle it as before. They need the third only if each claims another batch and both have restarted since. With the third dead, that holds the window until it is back or replaced.
It takes a source that sends two overlapping batches within one tick, and a power cut of both members just then. We accept that wait.

While the third member answers, a verdict waits up to 200 ms for its stance. Otherwise different pairs could judge three rivals in a circle, and refuse them all.

When the third is away, or 10 ms and a sync behind the second, the batch is endorsed as before. The wait goes by the oldest answer that it owes, so a member with a slow disk delays one batch and not each.

## The model

`OverlapModel` gained claims, refutals, verdicts by two and by three, and a second member that loses its disk between the first one's losses. It fails without any one of its 11 rules. Two came from it:

- A refutal must not survive a start, so it is in no record.
- A disk is not refilled until the disputes that its merge found are settled. Otherwise the next refill may copy the rival first, and give it a second claim. `ingest-history-incomplete` now shows until then.

Its first form kept every answer and testimony as state, and took 50 s to find one violation. A receipt or a verdict can only do more harm the sooner it is given, so both are now given at once. The whole search takes 1.4 s.

## What it showed elsewhere

Quicker receipts broke two tests of closing, and both were real.

- With receipts near the hedge, hedges come and go. Each made a node expect that source's next batch, and when none came the node took itself for cut off, so a dead probe cost 10 s. Only a source's new batches now raise that expectation.
- A source whose receipts take nearly its batches' span neither gains nor loses, and passed for a slow clock. It is now waited for while the site holds it for most of its time.

An answer now includes the peer's sync, so a peer is quiet only after 40 ms and two of our own syncs.

## Two old disks at once

The README listed this as a loss: the third member goes away, the other two save a batch, and then both get disks back from about when the third left. No protocol can notice that.

Take two runs. In one, all three lose power at a time T, and start again a few seconds later. In the other, the third stops at T, the two others acknowledge a batch, and all start again with their disks as of T. Every disk, and every message from then on, is the same in both.
In the first run the trio must go on, since it promises to survive a power cut. So it goes on in the second.

Only a witness outside the trio can tell them apart, and only of what it was told before the receipt. That would put another site on the path of every receipt while a member is away, and a site that is cut off must go on saving. The catalog is such a witness
after the fact: it notes how far a trio has sealed once a member has been away for 10 s, which narrows the blind spot and can't close it. And noticing would bring nothing back, since both copies are gone. An epoch of the trio in the catalog is the same witness. It tells the runs apart only if it is raised before the first receipt that lacks the third member. Then every crash or slow sync holds
receipts for a round of the catalog across the world, and a site that is cut off stops at its first crash. Even so, it would miss copies that were made after the epoch was raised. The probes do know, and could show their last receipt with each batch, but a probe
that has stopped shows nothing.

So this is the edge of the fault model, which is one disk at a time, and not a bug. The guarantees state it once.
