# A frozen Kafka agent that woke made its successor exit

**Found by** an independent tester (a model). Both had one source, and both exited with 2.

**Cause.** The woken agent covered the present before it learnt that it was fenced, so the successor's batch got 409.

**Fix.** [Every span is committed before it is sent](../covering-read-time.md#one-owner). A replaced agent can only end its own run, where that stopped.

**Test.** `KafkaInputTest`, whose ousted agent must now give the right cause, and the script.
