# Spooled rows were saved at the next run's site

**Found by** an independent tester (a model). The next run had the same source and first address, but was for the neighbouring site. Only one of the two runs had `--site`.

**Cause.** A run takes its first address's spool unless both sites are known to differ, and its writer sends all that it finds there.

**Fix.** Such a run first sends the batches as their own run would have, and only then takes the spool. If it can't, it exits with 2. Batches of a run that never had a site, and that the nodes refuse, go to the named site, since naming it is how that refusal is mended.
Giving the run a new spool would have cost it its routes and Kafka offsets in the usual case, where the site is the same.

**Test.** The script of this name, which failed before, and `FeedsTest.batchesLeaveFirstIfOnlyOneRunNamesItsSite`.

**What remains.** If neither run names a site, the batches still follow the new run. A small site's trio and its neighbour's can differ in one address, just as a replaced node does. Waiting there would keep every agent from starting whose list was mended during an outage.
Sending each file to a site of its own would solve it, and wasn't tried. `orIfNeitherDoesAndTheirAddressesDiffer` is expected to fail.

**Cost.** An agent with unsent batches doesn't start during an outage, if `--site` was just added or removed.
