# A topic that was made again inherited the old offsets

**Found by** an independent tester (a model). Under a running agent, the new topic's first ten records were never saved.

**Cause.** Kafka files offsets by name, and the agent read and committed by them before it checked the id.

**Fix.** The topic's id is checked before any record is taken and before each commit, and a spool that knew the old topic reads the new one [from its beginning](../neighbours.md).

**Test.** `KafkaInputTest`, on a real broker.

**Cost.** One round trip for each poll.

**Later,** one run of the script still left the old topic's offsets on the new one, so the next start was refused. Each offset's metadata now has its topic's id, and those of another topic are ignored. `KafkaInputTest` commits such offsets.
