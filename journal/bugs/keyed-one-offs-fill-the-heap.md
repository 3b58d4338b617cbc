# Idempotency keys filled every member's heap

**Found by** an independent tester (a model), on real processes. After 1.8 million keys on 256 MiB, the site gave no more receipts.

**Cause.** Each key of the last five minutes took 110 bytes, with no bound.

**Fix.** A key takes 13 bytes, and they have an eighth of the heap. Past that, new keys get 429, and `braid status` shows `ingest-keys-full`. See [old pages](../old-pages.md).

**Test.** `HeapBoundsTest.newKeysAreRefusedOnceTheirShareIsFullAndOldOnesStillCountOnce`, and [the script](../../checks/regressions/limits/keyed-one-offs-fill-the-heap.py).
