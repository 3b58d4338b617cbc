# The Kafka sink took a timeout for a rival

**Found by** an independent tester (a model). It exited after a cut of 30 s.

**Cause.** Before Kafka 4, both give `ProducerFencedException`.

**Fix.** An error after half of `transaction.timeout.ms` is never final. The next `resume` looks for a rival in the records' headers.

**Test.** `SinkTest.assertATimeoutIsNoRivalUnderKafka3sProtocol`.

**Cost.** None.
