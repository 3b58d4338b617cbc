# A Kafka agent with a slow clock skipped sound records

**Found by** an independent tester (a model). With a clock that was 8 s slow, all ten records that had a `ts` were skipped and committed.

**Cause.** A row's time was judged only against the agent's clock.

**Fix.** A row that is no later than its record's timestamp is taken as of the present. Waiting for the agent's clock would instead let one producer with a fast clock stop a partition.

**Test.** `KafkaInputTest.aGroupKeepsItsStartAndItsColumnsThroughAnOutageOfTheSite`.
