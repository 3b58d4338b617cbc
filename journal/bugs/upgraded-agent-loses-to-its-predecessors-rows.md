# After an agent's upgrade, `LATEST` kept its predecessor's older rows

**Found by** an independent tester (a model). On a feed that lagged by 2 s, ten of ten keys kept the row that 0.7 had sent, though a newer one came.

**Cause.** Release 0.7 moved a recent row to the present and saved no own time, so a table ranks it by its stamp. The next agent's rows went by their own times, which are earlier by the feed's lag.

**Fix.** The spool and Kafka's note keep the time at which 0.7 ended. Rows of the 5 s before it [are ranked just after all of that release's](../input-order.md#rows-that-07-saved), in their own order.
The routes that 0.7 logged are withdrawn at the start of those 5 s, and not in the present, where the withdrawal beat their next announcements.

**Tests.** `OwnTimesTest.rowsOfTheLastSecondsOfRelease07FollowItsRowsAndKeepTheirOrderThroughARestart`, `RouteLogTest`, `StartingPointTest`, and the script.

**Cost.** An empty file in each spool, and a number in each note.
