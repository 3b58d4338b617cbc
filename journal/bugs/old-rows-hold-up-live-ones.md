# A few old rows made an agent vouch for empty windows during an outage

**Found by** an independent tester (a model). In a cut of 45 s, an agent whose pipe had fresh and old rows stopped reading. Then 23 held windows came empty.

**Cause.** The reader waited for room for late rows, and the timer covered the time of the fresh rows behind them.

**Fix.** The timer [stops while the input is unread](../covering-read-time.md), and the rows that waited keep their times. That also covers an agent that is frozen.

**Test.** `OwnTimesTest.noTimeIsCoveredWhileOldRowsKeepTheReaderWaiting` and `rowsThatAgedInAnUnreadInputCountInTheirOwnWindows`.
