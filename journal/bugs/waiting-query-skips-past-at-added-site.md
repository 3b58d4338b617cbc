# A query with an allowed lateness couldn't replay across the adding of a site

**Found by** an independent tester (a model), on real processes.

**How it showed.** Its console was told that the windows just before the site's first were no longer kept.

**Cause.** Replays wanted files for arrivals from before the trio began.

**Fix.** They want none from before the trio had the stream, which also covers a site that gained it later. A window that lies wholly before that is empty.
In the same place, any error passed for a lost window, even a timeout of the node's loop. A busy loop is now waited for, and a failed read is tried three times.

**Test.** `ReplayTest.aWindowHasTheRowsThatHadArrived…`. The retries have no test, since the loop's timeout is 15 s of real time.

**Cost.** None.
