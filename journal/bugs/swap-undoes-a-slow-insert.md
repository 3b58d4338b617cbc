# A swap undid a far change that it never saw

**Found by** an independent tester (a model), on real processes.

**How it showed.** With no fault, a far `INSERT` or `DELETE` by key and a near swap both got 200, and the table had the swap's row. That was so for 15 of 16.

**Cause.** A swap was numbered only 750 ms before its arrival, and the far change took up to 2.3 s.

**Fix.** It comes [just after the change that it has seen](../swaps.md). Its row then has another's writer, so a tenant's pace is counted by the batch's writer.

**Test.** `SwapTest.aSlowChange…` and the script. Three of the test's four cases failed before. The one with an `INSERT` that is 6 s old did not.

**Cost.** A change that has been under way for 4 s gets 503 if a swap claims its key. A swap from null gets 409 beside any `INSERT` that old which may concern its tenant.
