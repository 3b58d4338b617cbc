# A release freed nobody after a long batch

**Found by** an independent tester of the operator's tools (a model). Probes sent a batch of four minutes and died. After 20 s, `site release` stopped waiting for 0 sources.

**Cause.** A source could be silent for as long as its longest recent batch. One that had sent `last` was never released, even with a gap before it.

**Fix.** The [same rule](release-drops-sending-probes.md) caps the pause at 5 s. A source that has sent `last` is passed over only if it left no gap.

**Test.** `ClosingTest.aReleaseEndsTheWaitForSilentSourcesWhateverTheySentLast`. My first form of its second case had all four sources send `last` after a gap, and the site did not wait at all, since that was no outage.

**Cost.** A live source that sends less often than every 5 s can be released between two batches.

**Rerun** of the case that showed it, once, on real processes: the windows flowed again.
