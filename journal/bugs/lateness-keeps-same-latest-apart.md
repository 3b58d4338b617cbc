# Readers of one `LATEST` over a long window differed if their lateness did

**Found by** two independent testers (models), on real processes. The other script is `waiting-reader-fills-latest-from-young-panes`.

**How it showed.** With no late row, one query counted 15 and the other 5.

**Cause.** Panes count the rows that their reader waits for, so each lateness has its own. The later reader's began with its own input, and it overwrote its copy of the table with their sums.

**Fix.** `PanesBelowTables` has the panes of all readers of a table reach back equally far. New ones are summed from the logs or raw history, and a running reader moves to longer ones. Once that input has gone, the new reader gets 409.
Starting from a copy of the other panes would avoid the refusal, but a query that waits would then lack late rows that it is promised, and one that doesn't would count some.

**Test.** `LatestOfPanesTest`. Twelve cases failed before.

**Cost.** That 409. A window that is longer than the retention needs raw history for a second lateness.
