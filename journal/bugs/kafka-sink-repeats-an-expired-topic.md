# A Kafka sink that kept `--from` delivered an expired topic's windows again

**Found by** an independent tester (a model), by reading. On real processes, 0.7 went back seven windows.

**Cause.** With no record left, `--from` was the user's word on where to go on. A service's command line repeats that word at each start.

**Fix.** The word must name the topic's first offset, with `--expired TOPIC=OFFSET`, so it counts once. The sink's refusal gives that offset.

**Not chosen.** A note in a consumer group would need a further right, and expires after 7 days too. Nothing that outlasts the records tells a kept `--from` from a new one.

**Cost.** Going on after an expiry takes one more option.

**Test.** `SinkTest.assertTheUsersWordOnExpiredRecordsCountsOnce`.
