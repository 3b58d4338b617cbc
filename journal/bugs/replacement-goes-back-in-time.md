# A suspension made an earlier replacement take effect in the past

**Found by** an independent tester who checked recorded histories (a model), on real processes of 0.3.

**How it showed.** A query that a site held up was replaced, and the site was suspended later. All held windows came from the new text, from 23 s before its
`first_window`, and without their history: a count was 14 where the receipts give 144.

**Cause.** The handover deleted every version past the cut, and started the newest text there. The shared cause and the design are in [suspend-then-stop](suspend-then-stop.md).

**Fix.** Each version past the cut is issued again with its own text, windows and input start.

**Tests.** `HandoverTest.aSuspensionLeavesEachTextItsWindowsAndHistory`, with three texts, with and without a restart of the placer at the hold; and
`aSuspensionLeavesEachTextItsCheckpointedTable`. Before the fix the second failed with `wrong-text`. The first hung instead, which we had not expected.

**Cost.** None beyond that of the shared fix.

**The tester's script** was run once after the fix, on real processes, and passed.
