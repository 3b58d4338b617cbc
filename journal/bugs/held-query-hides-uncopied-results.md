# One query that waited let the last copy of other queries' results go

**Found by.** An independent tester (a model).

**How it showed.** The old consoles could be switched off long before the new ones had copied their results. Replays then got 410.

**Cause.** `Inventory` compared each node's least safe window over all queries, which the waiting one pinned. It took running versions' windows for ones that can be computed again, but folded epochs and those before a baseline can't.

**Fix.** Each version is compared by itself. A silent node may have whatever the others lack.

**Test.** `MovedConsolesTest.windowsFromBeforeAChangeOfSitesAreCopiedBeforeTheirConsolesGo`.

**Cost.** Removing a dead console node waits until another has no hole.
