# A one-off that was sent again with its rows in another order counted twice

**Found by** an independent tester of ingest (a model). Two requests, one with a `ts` in every row and one with an `Idempotency-Key`, were each repeated with their rows reversed. The sum was 606, not 303.

**Cause.** A one-off's identity was the digest of its rows as they came. Ordinary batches are compared when they overlap, but one-offs overlap nothing.

**Fix.** The parser sorts a one-off's rows. That changes identities, so a request that 0.3 saved must still be known when it is sent again after the upgrade:

- Rows with times are sorted only if they begin in or after the upgrade's window, which no node can have accepted before.
- Rows with a key and no time have no window until they are stamped, so the moment of parsing can't decide. They carry both ids. The trio looks for both in its
  seals, and stamps under the new one from the upgrade's window on.

**Tests.** `OneOffTest.aRepeatWithItsRowsInAnotherOrderCountsOnce` and `aRequestThatTheReleaseBeforeSavedCountsOnceIfItIsSentAgainAfterTheUpgrade`.

**Cost.** A sort for each one-off. An export lists its rows in that order.

**Left.** A one-off whose times begin before the upgrade's window is known only in the order in which it was sent. A node that hears of the upgrade late made [a new way to count twice](one-off-at-a-node-that-hears-late.md).

**Rerun** of the case that showed it, once, on real processes: each request counted once.
