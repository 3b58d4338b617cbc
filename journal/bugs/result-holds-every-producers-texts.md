# A final `ORDER BY` held the long texts of all its producers

**Found by** reading, after a result's hidden sort columns were allowed 12 MiB.

**Cause.** A result is cut by rows and by bytes, but the sort before the cut pruned only by rows, at 10,000. With long texts each producer sends a few hundred rows, so all were kept.
The runner also measured itself only once in 1,024 rows, which may be 60 MB of such texts.

**Fix.** The sort also drops the rows that lie beyond the cut on bytes. More input only moves a row further back, so the result doesn't depend on the order of arrival. A runner is measured after each large frame.

**Test.** `LargeStateTest.aResultOfManyProducersLongTextsHoldsLittleMoreThanItGives`: with 60 producers the meter reached 504 MB before, and now stays under 64 MiB with the same rows.

**Left.** The frames themselves are outside the budget while they arrive, and every input may send at least two windows. Many producers near the 16 MiB limit could still fill a small heap that way. That is from reading, and has no test.
