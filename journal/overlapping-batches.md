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

Holding a batch before its rival is a vote, and a receipt or a seal takes two. That is Fast Paxos with a fast quorum of two in three, which is
known not to be recoverable from two members: A has x, B has y, and the silent C may have sided with either. What rescues it is that both
ends of a confirmation know of it. So a member that comes to hold both batches freezes, and *claims* what it had done with each. Any two members
include one that knows.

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

## What can't be known

A confirmation is remembered only in memory, since writing it down is the extra sync. Let A lose its disk, and B and C restart, B holding x and C holding y.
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

When all three have spoken, none has voted, and no log was empty or damaged, the shipped rule assumes that no disk was lost. That makes a power cut in the middle
of a race come out right. It is wrong only after an old disk and two more restarts. With any sign of a lost disk both batches stay, because dropping an acknowledged batch is the worse harm.

The model has three members and two batches, and calls the shipped `Verdict.of` for every quorum in every state. It passes with one lost disk and one more restart, and with
three restarts, and fails without any one of its eight rules. It leaves the Paxos round to the model of sealing, and has no windows: long and late batches are covered only by the random runs.

One gap is left on purpose. A member that has lost its disk confirms an old batch only after merging that batch's windows, but it does vote for a seal with a batch that reaches
back before the merged ones. Waiting there would stop the site whenever a peer dies during a history merge. If such a batch loses its dispute afterwards, it still counts and is exported.

On real nodes, 100 pairs of different batches raced to two members, half of them with the third dead, and each got one 200 and one 409. Another 100 pairs with the same rows in opposite orders got two 200s each. The export had 200 batches.
