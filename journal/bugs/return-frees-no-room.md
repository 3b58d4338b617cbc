# A left-out site's return freed no room at the sites that its absence had filled

**Found by.** A developer (a model), as a known limit of 0.7.

**How it showed.** They went on refusing batches until an operator gave them room, or gave the rows up.

**Cause.** The return was planned for a window that the full site could not reach, and its replay wrote no checkpoint.

**Fix.** It [begins at the window that is held up](../sums-in-outages.md#the-return-makes-room), and its baseline moves before that window is given.

**Test.** `OwedRowsTest.theReturnAloneMakesRoom`.

**Cost.** One more checkpoint for a run that starts over 10 s behind. If the returning site's own disks are full, it still needs room first.
