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

## What is left

| The histories | What every node sees |
| --- | --- |
| The power fails at time T. / The trio runs on, its senders end, and all disks, the placer's too, go back to T. | The same bytes, and no message that is later than T. |

A mark covers sealed windows, so snapshots from the last second or two before the stop pass too. That is a limit of this design and not of all: the first option above would cover it, for senders that run on.
A sender keeps its marks in memory only. A trio keeps its last eight gaps, until they expire. Machines that go back with their memory never start, and so note no gap.
