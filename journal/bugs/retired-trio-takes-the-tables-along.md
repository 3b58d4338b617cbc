# Retiring a trio lost every table with a primary key

**Found by** an independent tester (a model), on real processes.

**How it showed.** The retired trio's nodes were also the table trio. Each drain said that its node was empty, and the machines were given up.

**Cause.** `site trios`, the moving of seats and the drain all went through the sites' trios, and the table trio belongs to no site.

**Fix.** The table trio's seats [leave](table-trio-stays-at-first-site.md) drained nodes, suspended sites and a retired trio's nodes. A drain waits for that, and calls a node empty only if its disk is needed for nothing. `site trios` names the table trio, and `site add` says to remove a node before stopping it.

**Test.** `TableSeatsTest` and `InventoryTest.aNodeIsNotEmptyWhileItKeepsTheTables`.

**Cost.** A drain takes longer if the node keeps the tables.
