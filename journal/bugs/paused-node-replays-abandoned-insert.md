# A woken node applied an abandoned INSERT over a newer one

**Found by** an independent tester (a model).

**How it showed.** After a pause of 3 s, the row had the value that its client had given up on.

**Cause.** A request was dated by when it was read, and stalls under 5 s were ignored.

**Fix.** `ArrivalClock` allows for every stall over 0.2 s. See [order-of-changes](../order-of-changes.md).

**Test.** `ChangeOrderTest.anInsertThatLayAtAPausedNodeLosesToANewerOne`. Also `aDropThatLayAtAPausedNodeIsRefused`.

**Cost.** Ten timers a second. A change to the catalog gets 503 after a stall of 2 s.
