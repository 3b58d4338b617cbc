# The agent skipped a topic that was made again

**Found by** an independent tester (a model). After a restart, the new topic's first 20 records were never saved.

**Cause.** With the old position and offsets gone, the group counted as new, and started at the end.

**Fix.** The topic's id is checked before any record is taken and before each commit, and a spool that knew the old topic reads the new one [from its beginning](../neighbours.md).

**Test.** `KafkaInputTest`, on a real broker.

**Cost.** One round trip for each poll.
