# The Kafka sink hung once its topic had lost a marker

**Found by** an independent tester (a model). It never delivered again.

**Cause.** The partition kept a transaction open that the coordinator took for complete.

**Fix.** The sink repeats that record in a new transaction and aborts it, which ends both. Kafka's own call for this needs rights to the whole cluster.

**Test.** `SinkTest.assertALostTailLeavesNoGap`.

**Cost.** Two more requests at each start.
