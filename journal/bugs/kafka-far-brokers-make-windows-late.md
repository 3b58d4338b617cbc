# A Kafka agent that was far from its brokers made its site's windows late

**Found by** an independent tester (a model). With a round trip of 300 ms to the broker, windows took 2.0 to 3.4 s. With 0.7's agent they took under 0.2 s.

**Cause.** [Only a parcel covers time](../covering-read-time.md), and each took about six round trips in a row: the partitions' ends, the fetch, two for the topic's check, and the commit.
So long a silence made the writer ask the site where it waits, which took a further commit.

**Fix.** The fetch travels beside the question for the ends. The check goes by the topic's id, which takes one round trip, and travels beside the commit. No record is sent before both have passed.
[The numbers and the options](../covering-read-time.md#far-brokers) are with the design.

**Test.** The script. It measures time, so CI doesn't run it.
