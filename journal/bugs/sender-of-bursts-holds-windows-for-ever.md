# A sender of bursts held windows at every pause

**Found by** an independent tester (a model), on real processes. A source that declared nothing woke every 15 s, and sent that time as 15 batches. A window waited 10 s in every period, with no end.

**Cause.** A pause was charged only if the one batch that ended it was longer than the lease.

**Fix.** The lease is charged whenever a source that was given up on goes on from where it fell silent. A run that follows a crash leaves a gap, and is not charged.

**Cost.** The nodes can't tell such a sender from a probe whose own path is cut for longer than its lease. One that declares nothing, and suffers four such cuts in quick succession, now gets only its grace until it has earned the time back.

**Test.** `BudgetTest.oneThatWakesSeldomGetsOnlyItsGraceInTheEnd`, and [the script](../../checks/regressions/late-rows/sender-of-bursts-holds-windows-for-ever.py).
