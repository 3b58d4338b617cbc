# An agent took another site's spool, and saved its rows at the wrong site

**Found by** an independent tester of this round's fixes (a model). One host ran an agent for each of two small sites. After a restart, one sent the other's 100 unsent rows as its own.

**Cause.** [Our fix](spool-abandoned-with-first-address.md) of under an hour before took any spool with one address in common. Small sites borrow each other's nodes, which we had just met in another bug, and forgot.

**Fix.** A spool records the site that its run named, and only a run that names the same one takes it. Without `--site`, addresses can't tell a replaced node from a neighbouring site, so the agent leaves the spool and names it.
Two sites behind one proxy shared a spool in 0.3 too, and now have one each.

**Test.** `FeedsTest.butNeverByAnotherSitesAgent`, which failed before.

**Cost.** None.

**Rerun.** The script holds.
