# A script in which two queries swapped their tables ended every placer

**Found by** an independent tester (a model), on real processes.

**How it showed.** Each placer exited on a `ClassCastException`. After a first fix the script got a misleading 503.

**Cause.** Once the first query had ended in the draft, nobody seemed to keep its table. The second then met an obstacle, which was cast to a start.

**Fix.** `KeptTables` goes by the versions as they were before the change. An obstacle is a refusal wherever it is met.

**Test.** `ScriptsTest.twoQueriesSwapTheirTables`.

**Cost.** None.
