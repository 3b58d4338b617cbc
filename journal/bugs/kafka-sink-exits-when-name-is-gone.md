# The Kafka sink exited when a broker that was down had no name meanwhile

**Found by** an independent tester of the clients (a model). That is how container platforms treat a stopped broker.

**Cause.** Kafka's client reports it as a mistake in the settings, and the sink took every such mistake as final.

**Fix.** Once the settings have worked, it is a reason to wait.

**Test.** The end of `SinkTest.kafkaGetsEachWindowOnce`, which provokes the same exception with a malformed address. It was written with the fix.
A reviewer (a model) later took the fix out, and the test failed for the right reason: the sink took "Invalid url in bootstrap.servers" as final.

**Cost.** None.

**Rerun.** The script holds: the sink waited and went on, with no gap or repeat.
