# While a site refuses batches, a release gives up on every live probe (open)

**Found by** an independent tester of this round's fixes (a model). With two full disks, `status` blamed the sources, and `site release` made 517 of an agent's 1,129 rows late.

**Cause.** `Roster.isSending` counts only stored batches. The last resort for full disks uses the same release and must still drop such sources, so counting refusals is not enough.

**Fix.** None has been tried yet.

**Test.** `experiments/findings/disks/release-drops-refused-probes.py`, expected to fail.
