# An export missed a suspension if it first asked a node at the cut-off site

**Found by** an independent tester of this round's fixes (a model). The file had no `left_out`, and 18 of 21 windows of `braid run` differed from the cluster's.

**Cause.** [The spans](export-of-suspended-site.md) came from the first node that answered. We had mended [the same mistake](backup-silently-outdated.md) in two other commands, and missed this one.

**Fix.** `braid export` looks for a node that hears the placer too. With none it writes the file, warns, and exits with 1.

**Test.** `ExportCommandTest.aCatalogThatMayLackASuspensionIsNotTrustedInSilence`, which failed before.

**Cost.** 4 s for each node that is cut off.

**Rerun.** The script holds.
