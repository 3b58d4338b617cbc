# A batch with a `-0.0` counts twice when two kinds of export are mixed (open)

**Found by** an independent tester of this round's fixes (a model). `braid run` counted it twice when given both a node's own export and that of `braid export`.

**Cause.** `SiteExport` reads numbers as `BigDecimal`, which has no negative zero, and names the batch from that.

**Fix.** None has been tried yet.

**Test.** `experiments/findings/disks/negative-zero-counts-twice.py`, expected to fail.
