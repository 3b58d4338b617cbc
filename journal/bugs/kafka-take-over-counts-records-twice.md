# `--take-over` counted Kafka records twice

**Found by** the developers. 62 records were saved twice.

**Cause.** The agent that took over had only the group's offsets, which lag behind the receipts.

**Fix.** It [finds the rows that are saved](../kafka-take-over.md) beyond those offsets, and passes over them.

**Test.** The script of this name, which failed before; `KafkaInputTest`; and `checks/campaigns/kafka-take-overs.py`.

**Cost.** A take-over needs a read token and a few seconds. It is refused after an agent of 0.5, once the batches have expired, or [if records may be gone](take-over-after-expiry-drops-new-records.md).
