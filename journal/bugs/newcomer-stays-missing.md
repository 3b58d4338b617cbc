# A query with lateness missed a source that had begun in that window

**Found by** reading, beside [a tester's find](caught-up-probe-stays-missing.md). A probe that was given up on in its first window stayed in `missing_sources` after all its batches had come.

**Cause.** A source owes nothing before its first batch, but only a member's roster knew which that was. A later read took the time before it for a gap.

**Fix.** The seal lists which of its missing sources began in its window. A read can't work that out for itself: the window before may have expired, and members must give the same bytes. A seal with no such source has the bytes that it had, so earlier data opens as it is.

**The same mistake the other way.** The seal took a source for a newcomer if its *present* run began in the window. So a batch that its last run still owed was no gap, and the window lacked rows and said `missing_sources: 0`. A source with two runs in one window now owes all of it.
Three pieces of code found a source's gaps, for the seal, for reads and for history. There is now one, `MissingSources.gaps`.

**Tests.** `ClosingContractTest.norIsOneThatWasGivenUpOnInItsFirstWindowUnlessItOwesTheStart` and `aSourceThatOwesABatchOfItsLastRunIsMissingThoughItsNewRunCoversTheRest`.
