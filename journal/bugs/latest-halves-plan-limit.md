# A query with a `LATEST` table counted twice towards the limit on plans

**Found by** an independent tester of this round's fixes (a model). A script with 5 MiB of plans was refused as over 8, and 0.3 accepted it.

**Cause.** Two fixes met. One plans such a query by the old rules too, so that a replacement can keep its table. The other charges all planning to one budget.

**Fix.** The second plan has a budget of its own.

**Test.** `EarlierScriptsTest.aQueryWithATableCountsOnceTowardsTheLimitOnPlans`. Its first form had a mistake of its own, and we didn't run the mended one on the old code.

**Cost.** A script may take twice the work that the limit names.

**Rerun.** The script that showed it passes on real processes.
