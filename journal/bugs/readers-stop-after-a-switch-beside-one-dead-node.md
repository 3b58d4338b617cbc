# With a retired site, one dead node at a switch stopped every reader

**Found by.** An independent tester (a model).

**How it showed.** 40 s after the switch, each query that reads only results stood still.

**Cause.** Its handover allowed one node that doesn't obey, and counted a retired site's nodes among those for ever.

**Fix.** A retired site counts in no such list.

**Test.** `ReadersInputsTest.aRetiredSiteAndADeadNodeHoldNeitherAnUpgradeNorItsReaders`.

**Cost.** None.
