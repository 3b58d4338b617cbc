# A table without sites held every log

**Found by** an independent tester of replicas (a model). The only site that fed a regional checkpointed table was suspended. The query went on, but no other site's log expired any more.

**Cause.** The table's stage had no zones, so no checkpoint was found. That looked the same as checkpoints out of reach, for which the placer holds all of the version's input.

**Fix.** The two are told apart. A table that no site feeds is empty and needs no input. A late resume goes on, and names the site in `tables_lack_sites`.

**Test.** `TableCustodyTest.aTableWhoseOnlySiteIsSuspendedHoldsNoInput`. Its first form passed without the fix, because a union had put the table into a stage that other sites fed.
The script that first showed it passes on real processes.

**Cost.** None.
