# An unanswered INSERT brought back a deleted row

**Found by** an independent tester (a model).

**How it showed.** An `INSERT` at a cut-off node took effect after the heal, over a later `DELETE`.

**Cause.** A deletion had no date, and one that found no row saved nothing.

**Fix.** Batches are dated, and each `DELETE` leaves a tombstone or a trace. See [order-of-changes](../order-of-changes.md).

**Test.** `ChangeOrderTest.anInsertThatWasCutOffBringsBackNothingThatWasDeletedLater`.

**Cost.** Every `DELETE` is saved. An `INSERT` that is held for 0.75 s gets 503 if a `DELETE` by any condition has passed it. Such a `DELETE` takes up to 3 s more during a fault.
