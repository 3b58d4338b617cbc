# After a network outage, a Kafka agent took itself for a rival

**Found by** an independent tester (a model). The group's only agent lost its network for 20 s, and exited with "another agent has taken over".

**Cause.** Its membership had expired, and the consumer joined again under an id that the agent had not noted as its own.

**Fix.** Only [a greater epoch in the group's note](../covering-read-time.md#one-owner) shows a successor.

**Test.** `StartingPointTest.onlyALaterRunReplacesAnAgent`, and the script.
