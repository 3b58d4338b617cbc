# A sink was silent about nodes that it didn't trust

**Found by** an independent tester (a model). It delivered nothing and logged nothing.

**Cause.** `WindowReader` dropped every failure but a refusal.

**Fix.** It keeps the last one, which the sink logs every 5 s while no node serves.

**Test.** `ClientTest.aReaderThatReachesNoNodeIsStaleAndKnowsWhy`.

**Cost.** None.
