# The Kafka sink moved the offsets of a group in its settings

**Found by** an independent tester (a model). That group's consumer skipped windows.

**Cause.** The consumer that looks for the last window had Kafka's default of committing.

**Fix.** It commits nothing.

**Test.** `SinkTest.kafkaGetsEachWindowOnce` (`assertAGroupInTheSettingsKeepsItsOffsets`).

**Cost.** None.
