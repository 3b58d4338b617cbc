# A Kafka agent went on with a topic that was made again, and said nothing

**Found by** `KafkaInputTest`, which hung in one full run on a busy machine. The agent was paused, its topic was made again, and it never exited.

**First guess.** It looked like a silent loss, by the check that [travels beside the commit](kafka-far-brokers-make-windows-late.md). It wasn't. The run's files showed 333 rows before the pause, 284 records in the new topic,
and 617 rows saved. The pause had fallen within a commit, which timed out.

**Cause.** After any failure the agent begins a new tenure, and each tenure asked for the topic's id afresh. The new one found the old topic in the spool, and read the new topic whole, as a new run would.
So whether the agent exited depended on where the pause fell. Had the spool's copy been missing, or the run's first commit not yet confirmed, it would have begun at the new topic's end.

Reading the paths showed a second fault. A commit was checked only if a fetch came before it. A run's first commits, those of a backlog's further parcels and the last one were not.
They could put the old topic's offsets on the new one, and the next run then refused to start.

**Fix.** A run keeps the id of the first topic that it saw, and exits with 2 when any tenure finds another. Every commit comes within three round trips of a check that has passed.
The new test then showed that a run on the new topic forgot a killed predecessor, for which the site went on waiting. It now keeps that part of the note.

**What is left.** Kafka takes commits by name, so a pause between that check and the commit can still put offsets on a new topic. They carry the old id, so the next run refuses them, and skips nothing.

**Test.** `KafkaInputTest.aRunReadsAndCommitsToOneTopicWhereverItWaits`. Each of the class's waits now fails after two minutes.

**Cost.** One more round trip before a commit that follows no recent check.
