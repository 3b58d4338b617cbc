# `--take-over` counts Kafka records twice (open)

**Found by** the developers. 62 records were saved twice.

**Cause.** The agent that takes over has only the group's offsets, which lag behind the receipts.

**Fix.** None tried.

**Test.** The script, which is expected to fail.

**Cost.** None.
