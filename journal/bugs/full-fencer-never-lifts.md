# A fencer with a full disk kept the third member out for good

**Found by** an independent tester of ingest (a model), as a suspicion from reading. In a test, one fencer's disk filled and its votes used up its reserve. The third came back with room to spare, and the site still saved nothing.

**Cause.** Lifting a fence takes two small records at each fencer, and they needed the same room as a vote.

**Fix.** A fence may use half of the 8 KiB that a segment keeps for its footer, which is room for dozens of those records.

**Test.** `FencingTest.aFencerThatHasUsedUpItsReserveStillLetsTheThirdBackIn` failed before the fix.

**Cost.** None.
