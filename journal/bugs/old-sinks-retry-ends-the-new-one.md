# An old sink's retry could end the new one

**Found by** CI, on a busy machine. In `SinkTest.kafkaGetsEachWindowOnce` the old sink ran on, and the new one said that another had taken the topic over.

**Cause.** A fenced sink mostly gets an error that looks like a timeout, and starts again unless the last record is a later sink's. If the new sink had yet to write one, the old one fenced it in turn. Between a record and its commit that error was final. No window was lost or repeated.

**Fix.** Only a record's header ends a sink. The last writer that was fenced watches the topic for five seconds before it starts again, so that a slow successor gets its turn. The guess by a transaction's age is gone.

Our first test fenced the new sink before its write, and passed on the old code. That showed which of Kafka's two errors comes when.

**Test.** `SinkTest.assertTheOldSinksRetryDoesNotEndTheNewOne`, which failed before.

**Cost.** Five seconds after a transaction times out. Sinks of two topics that share a `transactional.id`, against the manual, now both go on slowly with warnings, where one might have ended.
