# An agent vouched for empty windows while its senders kept their samples

**Found by** an independent tester (a model), by reading, beside the same bug with Kafka. The campaign `agent-inputs.py` then showed it.

**Cause.** A sender that gets no answer sends nothing new, and the agent took its empty inbox for a time with no rows.

**Fix.** After a stall, it [covers time only as far as the samples have come](../covering-read-time.md).

**Test.** `CatchUpTest`, and a short run of the campaign, which CI has.
