# Seeds 83401754 and 83402480 failed with `wrong-history`

**Found by** the simulator, in an independent run on 0.5.

**How it showed.** A query came to read a table that began two or three windows before its own.

**Cause.** The check was wrong. In both traces, a second query with the same `LATEST` was started two seconds in the past, and the first moved to that older table, as it must for the two to agree.

**Fix.** `TextCheck` allows a move to the same table, if a query began that at its own first window. It now does so for tables with baselines too.

**Test.** `SharedTableTest.aQueryThatStartsBeforeTheTableBringsItsEarlierRowsToEveryReader` and `SameLatestTest` check the rows of such moves.

**Cost.** None.
