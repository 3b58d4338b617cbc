# Reopening one site's trio gave up all tables

**Found by** an independent tester (a model), on real processes.

**How it showed.** One of two sites lost its disks. After the runbook's `accept-loss`, every table was gone, though the other site had a whole copy.

**Cause.** The order reached every waiting trio of the node.

**Fix.** It reaches one site's trios, and asks which if there are several. The table trio must be named with `--trio _tables`.

**Test.** `InventoryTest.theLossOfASitesTrioIsAcceptedWithoutThatOfTheTables`.

**Cost.** Giving up both takes two commands.
