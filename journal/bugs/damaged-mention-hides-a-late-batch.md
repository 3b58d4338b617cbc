# Damage hides a late batch from a window that waited for it

**Found by** seed 67000024 of `RandomFaultsTest`'s races, one of 2,400 fresh seeds of that test. It has not been shown on real processes.

A member restarted on a disk with flipped bits. It then read a window with an allowed lateness without one of the late batches that the other two had counted.

**Cause.** A notice's [mentions](../arrivals.md) are records of their own, and are filed when it is stored. So a member that held every notice of a run of seals took its mentions for complete, and compared no page.
A start steps over a damaged record without a trace. Here that was a mention, and its notice was whole. The merge of the history would have brought it back a moment later.

**Fix.** A member that has seen any damage files a notice's mentions again before it counts that notice as checked. Comparing every page would have missed a notice that no peer had yet.

**Test.** `DamagedMentionTest`. Our first forms of it passed without the fix, since the reads of earlier windows compared the same page.

**Cost.** Until it restarts, such a member reads each new notice once more.
