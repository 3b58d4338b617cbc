# A Kafka agent that started during an outage saved its backlog without a column

**Found by** an independent tester (a model). The stream had gained a column. All 100 waiting records were saved with a null there, and committed.

**Cause.** The agent went on without the site's columns after 3 s, as a feed must. Its check for passed-over values ran on another thread, after the commit.

**Fix.** A Kafka agent waits for the columns, and checks before it packs a parcel.

**Test.** `KafkaInputTest.aGroupKeepsItsStartAndItsColumnsThroughAnOutageOfTheSite`.
