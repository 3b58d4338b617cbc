# An acknowledged INSERT landed in a dropped table

**Found by** an independent tester (a model).

**How it showed.** A node that had been cut off answered 200, and no node had the row.

**Cause.** It found the table in its own old catalog, and the trio takes batches for any stream.

**Fix.** No read or change is answered until the catalog is level with most of the table trio, and still has the table. See [order-of-changes](../order-of-changes.md).

**Test.** `ChangeOrderTest.aNodeThatMissedADropAnswersNothingFromTheOldTable`.

**Cost.** Two new messages. A `DROP` that most of the trio has not heard of gets 503.
