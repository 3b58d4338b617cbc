# Two racing loads left a table that neither had sent

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two `PUT`s of one table at two nodes both got 200, and the table had rows of both. That was so in 10 of 10 tries.

**Cause.** A deletion waits only for insertions that came 750 ms or more before it, so neither saw the other's rows.

**Fix.** An [intent](../order-of-changes.md#intents) says whether its request replaces all rows. Each of two such requests saves its intent before it reads, so one at least sees the other. It waits for a rival that came earlier, and gets 503 beside one that came later.
Only its first reading counts, or a steady run of loads would get them all refused. Scripts that delete some rows and insert others are left alone, since they may have nothing in common.

**Test.** `ChangeOrderTest.ofTwoLoadsThatReplaceAllRowsOneRemains`, which failed before, and the script.

**Cost.** Of two racing loads, the earlier often gets 503. The later then waits for its intent to lapse. Both get 503 if they have the same date.
