# Kafka records in a refused batch were committed as saved

**Found by** an independent tester (a model). After a run with wrong columns, the mended agent skipped 20 records in silence.

**Cause.** `Bookmark` took a file's absence for its receipt, and a refusal renames it.

**Fix.** A refused batch with rows gets a name that marks a hole, in the same rename. No position after it counts as saved, and no run starts until the operator has [chosen](../connectors-0.6.md#a-hole-in-a-topic).

**Test.** `ClientTest.noPositionPastRefusedRowsCountsAsSavedUntilTheyAreTakenAway` and `KafkaInputTest`.

**Cost.** The agent stays down until someone acts.
