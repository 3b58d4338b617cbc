# The only console site could be switched off with its kept results

**Found by** an independent tester (a model), on real processes.

**How it showed.** Consoles were moved to another site, the old one first. No command objected, and the history was gone.

**Cause.** The guard gave way if there was no other console node, since waiting wouldn't help.

**Fix.** `Inventory` refuses if any result can't be computed again: that of a query with a retention or a table, or of a version that has ended.

**Test.** `InventoryTest.theOnlyConsoleSiteIsSwitchedOffOnlyByForce`.

**Cost.** Such a cluster needs `--force` to do without consoles.
