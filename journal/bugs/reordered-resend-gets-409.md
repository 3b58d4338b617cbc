# A member that woke answered 409 to saved rows, with a `covered_until` that nothing covered

**Found by** an independent tester of ingest (a model), first in a run with random faults. A member that had stood still got a hedge with the rows in
another order, and answered 409. To a longer batch it gave that batch's own end as `covered_until`.

**Cause.** The other two settled the dispute before this member had fetched the winner. Finding no live rival, `Intake` took it that the winner had lost too.

**Fix.** With a verdict and no live rival, the member first compares those windows with a peer, and answers 503 if it can't. If there is still no rival,
`covered_until` is the batch's own start, which skips nothing.

The same mistake was in the ordinary 409. It named the end of the source's newest stored batch, which might be on one disk and never get a receipt.
It now takes that batch through what a resend would, and otherwise names the end of the batch that was overlapped.

**Tests.** `OverlapTest.aMemberThatHearsAVerdictBeforeItsWinnerGivesNoWrongAnswer` and `coveredUntilNamesOnlyBatchesThatAreSaved`. A first form of the
former passed on the old code, because it let the winner's bytes through before the resend.

**Cost.** A 409 can take one more receipt's time.

**Rerun** of the case that showed it, once, on real processes: every resend got a receipt or a 503, and every `covered_until` was right.
