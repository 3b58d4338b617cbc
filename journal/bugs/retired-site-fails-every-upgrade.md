# After a site was retired, `braid upgrade` never exited with 0

**Found by.** An independent tester (a model).

**How it showed.** It asked to be run again once that site's nodes were back.

**Cause.** `Rollout` took every node with no report for one that is away.

**Fix.** A retired site's nodes don't count, unless they are named as canaries.

**Test.** `ReadersInputsTest.aRetiredSiteAndADeadNodeHoldNeitherAnUpgradeNorItsReaders`.

**Cost.** None.
