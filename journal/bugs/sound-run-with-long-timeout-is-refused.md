# A sound run with a long timeout was refused, or counted twice

**Found by** an independent tester (a model). It was a regression of [the check of totals](killed-fping-hides-next-run.md). The first fix covered only empty reports. A model of 50,000 whole runs then gave 395 refusals, and 372 that counted pings twice in silence.

**Cause.** Pings that await their timeout are in no report. So reports understate the pace, a target that answers is done before a dead one, and counts can creep up like running totals.

**Fix.** Totals may have up to 100 more losses until a report has followed one with a loss. A target's total may equal its report. A count seems cumulative only if it grows by a third of its first. Allowing any number of losses was tried, and would let a restarted agent repeat a dead target's whole run.

**Test.** `FpingTest.soDoesAnyWholeRunWithALongTimeout`, which failed before. All 50,000 now give the right rows.

**Cost.** 34 of them still get a complaint. Those that we read were stopped after one report, and have the bytes of quiet runs beside another. One is a test that is expected to fail. Of 4,000 drawn loops side by side, 4 miss a ping where 3 did.
