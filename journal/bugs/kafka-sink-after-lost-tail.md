# The Kafka sink left a gap when a broker came back without its newest records

**Found by** an independent tester of the connectors (a model). The topic lacked the ten windows before a power loss, and the sink logged nothing.

**Cause.** The producer retries through a broker's restart by itself, so the sink saw no error. Each transaction begins a new sequence, so the broker saw no gap either.

**Fix.** The sink looks at each record's offset before it commits. If that is too low, it gives the transaction up and asks for the last window again.

**Test.** `SinkTest.assertALostTailLeavesNoGap`. Its first form rolled back the whole broker, and passed with no fix: the coordinator had lost its state too, and refused the producer. It now rolls back only the topic, and failed before the fix.

**Cost.** None: the commit waited for the record anyway.

**Rerun.** The script holds.
