# A reader that had reached no node was never stale

**Found by** an independent tester (a model). It had started at `NEWEST`.

**Cause.** It had no next window, and so no deadline.

**Fix.** Until its first window, the deadline is that of the second in which it started.

**Test.** `ClientTest.aReaderThatReachesNoNodeIsStaleAndKnowsWhy`.

**Cost.** None.
