# A Kafka agent exited when a stopped broker's name didn't resolve

**Found by** an independent tester (a model). The broker was down for 35 s, and its name was gone meanwhile, as a stopped container's is.

**Cause.** Kafka's client reports that as a fault in the settings, which the agent took as final.

**Fix.** It is tried again, at the start too.

**Test.** `KafkaInputTest.anAgentWaitsForItsBrokersName`.
