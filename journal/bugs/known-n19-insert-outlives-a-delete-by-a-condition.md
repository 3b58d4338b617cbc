# An unanswered `INSERT` outlived a later `DELETE` by a condition

**Found by** the developers, as what an [earlier fix](unanswered-insert-undoes-delete.md) left.

**How it showed.** A cut healed during the `DELETE`, and the row was there afterwards.

**Cause.** Each read before the other was saved.

**Fix.** Both save an [intent](../order-of-changes.md#intents), so one sees the other.

**Test.** `ChangeOrderTest.anInsertWhoseCutHealsDuringALaterDeleteByAConditionBringsNothingBack`. `DrawnChangesTest` now always draws conditions.

**Cost.** One more small batch for each change, or two if it is large or refused. A tenant's `DELETE` or `PUT`, and any change that has waited a second, takes one more round trip to the trio.
A `DELETE` by a condition waits about 3 s for an `INSERT` whose node has failed, or 10 s for one of over 16 KiB. Many requests that replace the same rows at once get 503 sooner.
