# A script that moved a `LATEST` from one query to another emptied it

**Found by** an independent tester (a model), on real processes.

**How it showed.** The table had 100 keys, and its new reader saw none.

**Cause.** That of [the swap](script-that-swaps-two-tables-ends-all-placers.md): the first replacement had ended the table before the second looked for it.

**Fix.** The versions that a change ends keep their tables for all that it starts, even if they switch at different windows.

**Test.** `ScriptsTest.aTableMovesFromOneQueryToAnother`.

**Cost.** None.
