# A running sink spoiled `pg_restore --data-only`

**Found by** an independent tester (a model). The restore met the sink's keys, and failed.

**Cause.** The sink refilled an emptied table at once, or exited if those windows had expired.

**Fix.** It leaves such a table alone for 30 s, and waits for good if it can't refill it. Always waiting for good would let windows expire after a plain `TRUNCATE`.

**Test.** `DeliveryTest.anEmptiedDestinationIsLeftToItsRestore`, and the case after it.

**Cost.** A restore that begins later can still fail, and says so.
