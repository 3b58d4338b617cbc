# A Kafka sink with a fast clock took its topic back

**Found by** an independent tester (a model). It came from reading the code.

**Cause.** Sinks compared the times of their starts.

**Fix.** A new sink's time is always after that in the topic's last record.

**Test.** `SinkTest.kafkaGetsEachWindowOnce` (`assertTheLaterSinkWinsWhateverItsClock`).

**Cost.** None.
