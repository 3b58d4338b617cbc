# After an outage, a restarted source's gap held its window a batch longer

**Found by** the model of closing, in 3 of 10,000 seeds. The window closed up to 0.9 s after its lease should have ended.

**Cause.** A batch just beyond a gap starts the lease again, once for each gap. Behind a queue any batch does, and that branch didn't note the gap. So the first batch after the outage's burst counted once more.

**Fix.** The gap is noted in both cases.

**Test.** `DrawnContractsTest.aGapStartsALeaseAgainOnlyOnceAfterAnOutage`, which has those seeds.
