# Undoing a swap of machines stopped a sound trio

**Found by** an independent tester (a model), in [our fix for snapshots](snapshots-start-before-the-catalog.md). The trio showed `ingest-history-lost`, and the only way on would have given up its batches.

**Cause.** A member took any other process of its node for an earlier one. Here the old process had run on through the swap, so the mark named a later one.

**Fix.** A mark counts only if it lies before the process's start, with the usual slack of 11 s. The start is also dated back from the present by the steady clock, so a clock that was slow just then hides nothing once it is right. We first thought of having a member forget its start when it is swapped out, but it may never hear of that.

**Test.** `saving/undone-swap-stops-a-sound-trio`, which failed before. The simulator can't run two processes of one node.

**Cost.** Snapshots go unnoticed while two members' clocks are behind the mark.
