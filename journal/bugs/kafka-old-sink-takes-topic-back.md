# A new Kafka sink didn't shut the old one out

**Found by** an independent tester of the clients (a model). Two sinks took the topic from each other six times in 30 s, and neither exited.

**Cause.** With Kafka 4, a fenced producer gets the same exception as one whose transaction has timed out. The sink took it for a passing trouble, and its new producer fenced the successor.

**Fix.** Taking that exception as final would end a sink that had merely been paused. So each record says when its sink started. Before a sink that has lost its producer makes another, it reads the newest record, and exits
if that is from a later sink. A sink's first connection never looks, so a predecessor's fast clock can't lock it out.

**Test.** `SinkTest.kafkaGetsEachWindowOnce` now ends with two real sinks on one topic.

**Cost.** A header on each record. A sink of 0.3 doesn't yield, so stop it first.

**Rerun.** The script that showed it passes on real processes.
