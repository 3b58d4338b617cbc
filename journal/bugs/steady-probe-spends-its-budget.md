# A steady probe spent its budget, and turned late

**Found by** an independent tester (a model), on real processes. A probe sent a second at a time, ending in mid-window, and each batch came 460 ms after its end. From the 153rd second on, its rows were late.

**Cause.** The budget counted from the lease's start, which is half a grace before the batch is due. So every batch was charged 210 ms, and nothing was earned back. The drawn contracts didn't show it.

**Fix.** A source is behind only from a grace after its batch was due, or after the window's end if that is later. A source that is behind now takes up to half a grace less from its budget with each batch.

**Test.** `BudgetTest.aSourceWhoseBatchesComeWithinAGraceSpendsNothing`, and [the script](../../checks/regressions/late-rows/steady-probe-spends-its-budget.py).
