# A new group that started during a site's outage skipped records

**Found by** an independent tester (a model). The agent was restarted before its site was back. The records from between its two starts were never saved.

**Cause.** The first commit waited for a receipt, so the second run found an unused group, and began at the end again.

**Fix.** A run commits as soon as it has joined, before it asks the site anything.

**Test.** `KafkaInputTest.aGroupKeepsItsStartAndItsColumnsThroughAnOutageOfTheSite`.
