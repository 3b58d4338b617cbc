# A member with a slow clock refused a lone writer

**Found by** an independent tester (a model), on real processes. It came with [intents](../order-of-changes.md#intents).

**How it showed.** With a clock 60 s slow, up to 10 of 40 changes got 503, as if a later one had passed them.

**Cause.** A node dates its first intent by its own clock, so this one was late. An export's `sealedBefore` falls back to the window of a late batch that has yet to arrive.
`OpenChanges` took that for the trio's present, and dated the request there. In virtual time, a request of second 667.9 was dated 611.999, and so lost to its writer's own last change.
Any late change could do that to a reading that began at or before its window, even with right clocks.

We had suspected the slow member's view of the trio's clock. That was 60 ms off, and steady.

**Fix.** An export also gives `openFrom`, which no late batch lowers. Tables go by that, since their late batches count nowhere.

**Test.** `ChangeOrderTest.aMemberWithAWrongClock…`, which failed before at 8 and 60 s, and the script.

**Cost.** Eight bytes in the reply to a forwarded export.
