# A Kafka agent vouched for empty windows while its records waited

**Found by** an independent tester (a model). The site's only source was cut off for 20 s. Of the windows that the site held, 19 came with no rows and no missing source.

**Cause.** The reader waited for a receipt, while its writer's timer went on spooling empty batches.

**Fix.** A parcel's writer [has no timer](../covering-read-time.md), and rows are stamped with when they reached Kafka.

**Test.** `ParcelWriterTest.windowsThatWaitedGetTheRowsThatArrivedInThem` and `ArrivalOrderTest`.
