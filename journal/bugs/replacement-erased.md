# An acknowledged replacement was erased if the old version failed before the switch

**Found by** an independent tester of replicas (a model), on real processes of 0.3.

**How it showed.** A query stalled on a heavy window and was replaced by a light text, with a 200. Seconds later it was `stopped`, with the old text.

**Cause.** A stop ended the whole chain, whichever version had failed. The shared cause and the design are in [suspend-then-stop](suspend-then-stop.md).

**Fix.** `Handovers.stop` holds from the failed version, and marks that alone.
- Later versions of the same text go with it, so that a mend leaves no gap.
- Another text keeps its windows and input start. One more version of it covers the windows from the failure on. We preferred that to moving its start, which would
  change its acknowledged windows' history.
- If consoles may have passed the failed version's end, or the tables can't begin at the failure, the failed version is only marked.
- A version that fails behind an unfinished one is stopped when its turn comes. Otherwise a stopped version would have to be issued again whenever the one before is renewed.
- A console node reports no `end` for a failure while a later version waits.

**Tests.** `HandoverTest.aReplacementTakesOverWhereTheTextBeforeItFails`, which failed before the fix, and `aLaterTextThatFailsLeavesTheOneBeforeItsWindows`, which
guards the new cut.

**Cost.** A replacement that has failed shows as `running` until the version before it has finished.

**The tester's script** was run twice after the fix, on real processes, and passed.
