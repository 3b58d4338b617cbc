# Log lines with JSON in them halted a protected query for minutes

**Found by** an independent tester (a model). It was our regression, from [loans](../heap-shares.md#loans).

**How it showed.** Beside a query of 88 MiB on heaps of 256 MiB, a source sent batches of 2,000 rows whose texts held JSON. One of 42 windows had come 90 s after the last batch.

**Cause.** A parse's estimate took each `{` for a row, even in a text, so it paused the query for room that it didn't need. The placer took that pause for a stage that had outgrown its node. It split the stage down to 64ths, which paused each other.

**Fix.** `Body.countObjects` skips texts. A pause for a batch starts no split.

**Tests.** `isolation/braces-in-texts-pause-queries` failed before. `BodyTest.bracesInTexts…` and `OverloadTest.aStageThatPausesForALargeBatchIsNotSplit` came later, and each fails with its half of the fix taken out.

**Cost.** A large JSON body is read once more, a byte at a time. A stage that large batches keep pausing is neither split nor moved.
