# `KafkaInputTest` failed when a kill left a batch in the spool

**Found by** CI, once. The agent exited with 2 as expected, but named a 409 and not the refused records.

**Cause.** The test was wrong. Our new take-over step kills the agent `there`, and the older last step starts that agent again. In this run the kill left a batch without a receipt, which the spool still showed.
The heir had filled that batch's time and saved its rows. So the site refused it, as it must, before the agent reached Kafka.

**Fix.** The message is now demanded of `here`, which stopped cleanly. `there` must still exit with 2, for one of the two causes, and each row must still be saved once.

**Cost.** One more start of an agent in CI.
