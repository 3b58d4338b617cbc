# A body with the same checksums as a recent one was acknowledged, and never saved

**Found by** an independent tester of ingest (a model), who chose some letters of a text so that two different JSON batches had the same length, CRC-32 and CRC-32C. Both got 200, and only the first counted.

**Cause.** To spare a hedge its second parse, members remember which batch a large body was. They knew a body by those two checksums, which are linear.

**Fix.** A body is known by 128 bits of its SHA-256, as a batch is. That needs no key. Members tell each other in a new item, once the cluster is upgraded, and ignore the checksums that 0.3 sends.

**Test.** `BatchesTest.aBodyIsTakenForAnEarlierOneOnlyIfItIsTheSame`. `BodyTest` now checks the digest where it checked a CRC.

**Cost.** One SHA-256 of each JSON body of 4 KiB or more, on the node's loop. During an upgrade, a hedge at another member is parsed again.

**Rerun** of the case that showed it, once, on real processes: both batches were saved.
