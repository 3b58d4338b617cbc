# A replacement's new `LATEST` missed the rows that were sent after its answer

**Found by** an independent tester (a model), on real processes.

**How it showed.** None of 100 keys arrived.

**Cause.** The table began at the switch, some seconds later.

**Fix.** It begins when the replacement is agreed.

**Test.** `SameLatestTest.aReplacementsNewTableHasTheRowsThatAreSentOnceItIsAnswered`. `HandoverTest` had pinned the old start, and now pins the new.

**Cost.** None.
