# A paused agent vouched for time in which it had no feed

**Found by** an independent tester (a model). It covered all 25 s of a SIGSTOP.

**Cause.** On waking, the writer covered the time by its clock, before the reader saw that the feed had gone.

**Fix.** For a WebSocket or a pipe of routes, the writer ends its run at a freeze of over 2 s, and begins another. It checks before each row and each cut.

**Test.** `ClientTest.aWriterThatVouchesForAFeedCoversNoFreeze`.

**Cost.** None.
