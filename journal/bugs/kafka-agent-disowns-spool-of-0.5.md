# The Kafka agent disowned a spool that 0.5 wrote

**Found by** an independent tester of fixes (a model). The agent refused its own spool, and `--take-over` then doubled its records. No released build had the bug.

**Cause.** The stored position had gained the topic's name, and one without it was taken for another topic's.

**Fix.** A position is also known by the topic's id, and gains the name when it is next written.

**Test.** `TopicPositionTest`, and the script of this name.

**Cost.** None.
