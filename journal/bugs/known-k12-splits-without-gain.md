# The placer split a stage again and again with no fall in work

**Found by** the project's own run [on 390 machines](../scale.md#half-of-the-target), where a job went to 32 slices that each reported as much work as before.

**Cause.** Why the work didn't fall there is still not known. But nothing asked whether it had. One key with most of the rows is enough: its slice stays hot however many there are.
In virtual time, a stage whose work didn't depend on its slices went to 22, the most that 45 nodes allow.

**Fix.** `SplitGain` compares the busiest slice's work for each byte of the zone's input with what it was before the last split. Dividing by the input keeps a load that is rising from hiding a real gain.
Unless that fell by a fifth, for five seconds, the stage is not split for its work again until the work has doubled. Splits for memory, and an operator's, are as before.

**Test.** `PacingTest`: a hot stage stops at 2 slices and an overloaded one at 4, and one whose input grows goes on. It has not been run on real machines.

**What is left.** The useless split is not undone. A new placer doesn't know of it, and tries once more. Input that every slice reads whole looks like growth, which errs towards splitting.
Windows that are late during a split under heavy load are another matter, and are unchanged.
