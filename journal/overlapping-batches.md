# One of two overlapping batches

## The problem

The same 40 rows, posted in opposite orders to two members at once, both got 200, and 66 rows counted. A member refused an overlap
only with what it already held, and stored every peer's copy unseen. The fix could cost the ordinary path no round trip and no sync.

## The same rows in another order

| Option | Why, or why not |
| --- | --- |
| Sort the rows of every batch | Every batch pays, and the keys of stored batches no longer match their resends. |
| A digest that ignores order | The same, at a hash for each row. |
| Compare only when two batches overlap (chosen) | Free until it is needed, and old logs need no change. |

A batch that overlaps a stored one with the same span and row count is decoded on a worker, and its sorted row digests are compared. If they
match, it gets the stored batch's receipt. In a race one of the two loses like any other, and then takes this path.

## Batches that really differ

Holding a batch before its rival is a vote, and a receipt or a seal took two. That is Fast Paxos with a fast quorum of two in three, which is
known not to be recoverable from two members: A has x, B has y, and the silent C may have sided with either. A member that comes to hold both
batches stops helping either, and *claims* what it knows of each. The hard part is to make any two members include one that knows.

Options that I dropped on paper:

| Option | Why not |
| --- | --- |
| Let the seal drop the loser | Windows are sealed side by side, so two seals could drop different halves of two long batches. Late batches are in no seal. |
| Vetoes, with no Paxos | A member can veto the batch that the others have confirmed. With the third dead, that batch is then neither in nor out. |
| Store both and filter on reading | A reader that has the seal and not the verdict would count the loser. |
| One instance for each source | Needs a log of verdicts, where pairs need none. |

There is one instance for each pair. Its records are filed with the batches and copied like them, so a member that has lost its disk gets its
promises back from the merge that it does anyway. A window with an open dispute doesn't vote. A vote for a set with a loser is withdrawn, which is safe
because no second member can have voted for it.

## The first attempt: confirmations in memory

Both ends of a confirmation knew of it, but only in memory, since writing it down is the extra sync. Let A lose its disk, and B and C restart, B holding x and C holding y.
Whether A confirmed x to B or y to C, the disks are the same. No protocol with one parallel round of syncs can tell.

My first rule was to keep both whenever both were possible. Random runs, which start four races around every fault, showed how often that is:

| Rule | Races | Both kept | All refused |
| --- | --- | --- | --- |
| One "unsure" claim after any restart; a member prefers what it held first | 12,512 | 66 | 82 |
| Tell "held first and forgot" from "fetched after a start"; no preference unless the window has closed | 22,360 | 35 | 0 |
| Only one disk may be lost, so two "fetched" claims don't add up | 22,520 | 10 | 0 |
| Remember unconfirmed batches when their page leaves memory | 72,040 | 5 | 1 |

"All refused" is a cycle among three batches, which different pairs of members judged. The last row was measured with one more tie-break, for a batch that two
members held first against one with a single vote. The model broke that with a damaged disk and one restart, and it is gone.

That left eight kinds of claim, a wait of 10 s for the third member's word, and a wrong answer: about 1 racing seed in 300 kept both batches with no disk harmed, and
after an old disk and two restarts the acknowledged one could be dropped. I had taken "no extra sync" to cover the time in which a member is away too. It needn't.

## Endorsements

Fast Paxos is safe with a fast quorum of all three, and a slow path for when one is missing. So:

- A batch that all three hold with no rival needs no record. No member will take a rival of it.
- If the third copy is 16 ms late, or that member is known to be away, the taker and a peer each sync an *endorsement*. It says that two members held the batch with
  no rival, which can be true of one of a pair only. One record serves all the batches of a pass.
- A vote for a seal must say the same, so a proposer casts the first vote only once a peer holds all of its batches. Usually the sets are equal, and that is free.

A claim is now a fact that can be copied and looked up, so there are three, and the verdict is four lines. A restart forgets nothing.

| Option | Why not |
| --- | --- |
| Always write a second record | A second sync in a row for every batch |
| Take a peer's live copy for its endorsement, as a flag on the label | Saves a round trip while a member is away. But merges compare keys, so an old disk would not get the flag back. |
| A record for each batch | Doubles the index while a member is away, and what it must fetch on return |
| Prefer the batch that both members of a quorum held first | Preferences make cycles among three batches, as the first row above shows |
| Keep the claims, and wait for the third member without limit | A dead member would hold a window for good, and a lost disk still leaves the tie |

The gap that I had left on purpose is closed too. A member that had lost its disk voted for a long batch that reached back before its merged windows, where it might have confirmed a rival.
It now merges those windows first. If a peer dies just then, the window waits for that peer.

| | Before | After |
| --- | --- | --- |
| Random races that kept both, or none | 5 and 1 of 72,040 | 0 and 0 of 59,324, now with lost disks, full-length faults and fences in the seeds that assert it |
| All three restart, and the confirming disk is lost (`OverlapTest`) | 5 of 8 cases wrong | 0 |
| Receipt on real nodes, p50, all three up | 11.0 ms | 12.5 ms |
| The same with one dead | 9.8 ms | 11.8 ms |

The receipts are from one run each, on three cores of a busy machine, and include a new connection. The price is real but small: a receipt waits for the slower peer, and
while one is away for another round trip and sync.

The model has three members and two batches, any number of restarts, and one disk that loses any part of what it held. It calls the shipped `Verdict.of` for every pair in every state, and fails without
any one of its eight rules. It leaves the Paxos round to the model of sealing, and has no windows: long and late batches are covered only by the random runs.

On real nodes, 804 pairs raced to two members through four rounds of kills, each with a wiped disk and two of them of the whole trio. Every pair got one 200 and one 409, and each member exported
exactly the winners. Earlier, 100 pairs with the same rows in opposite orders got two 200s each, and counted once.

## The rules since receipts take one round

Of two different batches of one source that overlap, at most one is saved and counts. The other gets 409. The same rows in
another order are the same batch, and get its receipt.

A member refuses a batch that overlaps one that it holds, and *claims* a batch that comes before all its rivals in its log. A receipt needs
one of two proofs that no rival can win. Most one-offs have no rivals, and need neither.

| Proof | When |
| --- | --- |
| All three members claim the batch | Normally |
| Two members have written an *endorsement*: a record that two have held it with no rival. A vote for a seal says the same of its batches. | The third is away, or 10 ms behind |

If two batches reach different members at once, they meet when they are copied. A member that holds both confirms, endorses and
votes for neither. Two members then settle it by one round of Paxos. They keep the batch that may have such a proof, or else the one with the
lower digest. Only if each claims another batch, and both have restarted since, do they wait for the third.
