# In a cluster of one site, a trio on two empty disks still said that it had no rows

**Found by** an independent tester of this round's fixes (a model). The export gave none of 10 acknowledged batches, and old windows came again as empty, with no warning.

**Cause.** [Our fix for lost disks](lost-disks-invent-empty-windows.md) keeps its mark in the catalog, whose newer versions were on the same two disks.
The mark also trails by 10 s or more, so in any cluster it missed a short absence of the third member.

**Fix.** The members' greetings say enough. A member is *blank* until it has closed a window on its present disk, or taken on a peer's. Two blank members beside one that
has a settled window can't be a new trio, and the two may have acknowledged anything without the third. So none of the three merges or exports, and all show `ingest-history-lost`.
One disk that comes back ends that, and so does `accept-loss`.

The first fix had decided against this rule, because the third disk is usually current and `accept-loss` gives up all that it holds. So `stop-waiting --force` at an empty member now goes on
from the one disk. The operator chooses between a gap that shows and a history that may lack its last batches.

One case looks the same and loses nothing: a fencer whose mate and third both come back empty. It holds everything, but it used to begin lifting its fence as soon as it heard the third,
and then vouched for nobody. It now keeps the fence standing until its mate is there, which lifting needs anyway, and is no longer blank.

**What I dropped.** Letting the survivor name a span in doubt, and going on unasked. A backfill can be for any kept window, so the span is the whole log, and going on would
seal over volumes that had only failed to mount.

**Tests.** Seven new cases of `LostDisksTest` failed before the fix, six of them with two members reading one window differently. Two more guard the fencer's case.
One of those failed at my first try, since a fencer's session outlives its mate by a moment; it now wants a word from the mate after the third's return.
Three older tests had gone on from one disk unasked. Two now give the operator's command first, and the other brings back a second disk.

**Cost.** No new message or record. Two empty disks now need an operator even when the third was current, and so do two members that are replaced at once with no fence.

**Left.** A disk that is old is not blank: its member looks like one that was away, and only the catalog's mark tells them apart. Nor is a member that has begun to merge, so a second disk that is lost
before the first is refilled doesn't stop the trio ([exports now notice](second-disk-lost-during-refill.md)). Members of 0.3 don't know the rule.
`OpenBugsTest.twoOldDisksNeverPassForAnEmptySecond` shows the first. No rule within the trio can mend it: all three disks are then just as they were when all three had lost power together, which must need no operator. [Older copies are now noticed](two-old-disks-pass-for-current.md).

**The script** passes now: the trio waits, and says that its history is lost.
