# Explaining a `LATEST` over nested groupings ran the placer out of memory

**Found by** an independent tester (a model), on real processes.

**How it showed.** A script of 1.5 kB ended two of three nodes.

**Cause.** A table's id was the digest of its columns' formulas, written out. They tripled with each grouping.

**Fix.** Any part of over 256 characters is replaced by its digest. Stored tables are recognised by their readers' plans, so they keep their ids. See [one-table](../one-table.md#one-rule-for-which-table).

**Test.** `TableIdsTest.formulasThatTripleWithEachGroupingAreNotWrittenOut`.

**Cost.** None.
