# A mend skips windows if nodes restart as a function exits

**Found by** restoring a test that an independent tester (a model) had judged weaker. It is the cost of [our fix for exits](function-exits.md).

**How it shows.** `results/exit-beside-restart-skips-windows` kills every node just after the fatal row is saved. The mend skipped seven windows, with a 410 that names the next. It is expected to fail.

**Cause.** The restarted nodes can't say which windows they gave, so [the old text runs again](../mends.md) for them. It exits again, and the rest of those windows are given by nobody.

**The attempt.** Up to d4c1b238, the new text took over at the window of the exit. That left no gap, but `MendTest.consolesAgreeAfterAFunctionHasEndedOnlyOneNode` showed consoles with different rows.

**Why no rule gives both.** Take two histories. In one, the function exits for a row's value. In the other it exits for a file that has since gone, and a node gave that window before it lost power.
The disks and the rerun are the same in both. The new text's rows are right only in the first.
Trusting an exit only after earlier calls have returned, or only if every replica exits, makes the second history rarer and still allows it. We keep the gap, which consoles are told of.

**Since 0.7** the script holds: [functions run in processes of their own](../function-processes.md).
