# A checkpointed table's dead replica was not replaced while a site that feeds it was cut off

**Found by** a developer (a model), in virtual time. The table ran on one replica until the cut healed.

**Cause.** A twin that lacks input is in the middle of a window, and can give no snapshot. So the new replica never caught up, and the placer kept the dead one, whose disk might hold the last copy.

**Fix.** While a query is held up, the catalog already names the checkpoints that it would go on from. A new replica now fetches its own from there. It takes the dead one's place once it is as good as a replica that has restarted:
it has such a checkpoint, or all of the table's input is still kept.
The first try still failed, since the new replica asked the dead holder first, and waited 10 s for it. It now tries each holder briefly before it waits for any.

**Test.** `RepairTimeTest.ofATableWhoseInputHasExpiredWhileASiteThatFeedsItIsCutOff`, which failed before. It then kills the twin, and counts the keys. Its first form, with a global table, passed without the fix: that one reads regional stages, whose spools are on this side of the cut.

**Cost.** If the input is all kept and the twin dies as well before the cut heals, the table may be rebuilt from the start.

**What is left.** If the twin is at the site that is cut off, there is nothing to copy; `ofATableWhileASiteThatFeedsItIsCutOff` is that case, and is still expected to fail. Swapping the names in the catalog would pass it,
but would delete both checkpoints for a replica with no state, so we didn't. The catalog also names no checkpoints while some other region's part of the table is wholly out of reach.
