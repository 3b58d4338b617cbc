# Sharing a query with a long filter ended every placer

**Found by** an independent tester (a model), on real processes.

**How it showed.** Ten seconds after a histogram over 2,400 URLs was accepted, each placer exited while storing a catalog of over 64 MiB.

**Cause.** A shared plan repeats a member's filter for each aggregate, and only scripts were checked for size.

**Fix.** Fusing stops at 4 MiB, and such a family runs unshared. `CatalogSize` bounds every change, and refuses only growth. Larger jobs that 0.5 made are dissolved.

**Test.** `ScriptsTest.queriesWhoseSharedPlanWouldBeHugeRunAlone` and `PassesTest`.

**Cost.** While such a query runs, later ones of its family run alone too.
