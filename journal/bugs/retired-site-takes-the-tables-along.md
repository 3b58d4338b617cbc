# Retiring a site lost every table with a primary key

**Found by** an independent tester (a model), on real processes.

**How it showed.** A site with two seats of the table trio was suspended, drained and switched off, as the manual said. No command objected.

**Cause.** Neither a suspension nor a drain moved or mentioned those seats.

**Fix.** The table trio's seats [leave](table-trio-stays-at-first-site.md) drained nodes, suspended sites and a retired trio's nodes. A drain waits for that, and calls a node empty only if its disk is needed for nothing. `site trios` names the table trio, and `site add` says to remove a node before stopping it.

**Test.** `TableSeatsTest` and `InventoryTest.aNodeIsNotEmptyWhileItKeepsTheTables`.

**Cost.** A drain takes longer if the node keeps the tables.
