# In a cluster of one site, a trio on two empty disks still says that it had no rows (open)

**Found by** an independent tester of this round's fixes (a model). The export gave none of 10 acknowledged batches, and old windows came again as empty, with no warning.

**Cause.** [Our fix for lost disks](lost-disks-invent-empty-windows.md) keeps its mark in the catalog, whose newer versions were on the same two disks.

**Fix.** None has been tried yet.

**Test.** `experiments/findings/disks/one-site-forgets-its-seal-mark.py`, expected to fail.
