# The votes on a backlog of long batches could outgrow a greeting

**Found by** an independent tester of ingest (a model), as a suspicion from reading. In a test, 4,000 batches of 280 s made a greeting of 16 MB. Some 8,000 would pass the overlay's 32 MiB, and then no session begins. I did not run that size.

**Cause.** Up to 256 windows are voted on at once, each vote names every batch of its window, and a greeting carries all undecided votes.

**Fix.** A member votes only on so many of the undecided windows as hold 400,000 keys, and always on the first. That is the limit of its index too, so only long batches meet it.

**Test.** `LargeGreetingTest` failed before the fix.

**Cost.** Such a backlog is sealed in several rounds.

**The same lead** named polls. One names at most 100,000 sources, which fit unless their names and their stream's average over 300 bytes. [A tester later showed that](vanished-sources-end-the-trio.md).
