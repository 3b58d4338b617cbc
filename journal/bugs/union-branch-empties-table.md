# A replacement that added a `UNION ALL` branch, or reordered the columns, silently emptied a table

**Found by** an independent tester of this round's fixes (a model), who tried 16 changes of a table's text. Thirteen got the new 409, and three got 200 and an empty table.

**Cause.** The refusal compared outlines for equality. A union's outline named every branch, and any outline kept the columns' order.

**Fix.** An outline is now a set of formulas for each column. Two tables resemble each other if every column, and every column of the key, shares a formula with one of the other's. Refusing whenever one table ends and another
begins would have been simpler, but the manual promises that a table with other columns starts empty.

**Test.** `TableIdentityTest.anotherBranchOrAnotherOrderOfTheColumnsIsRefusedToo`. Its first form had a mistake of its own, and we didn't run the mended one on the old code.

**Cost.** A change of only the time by which a table keeps the newest row is now refused too.

**Rerun.** The script that showed it passes on real processes.
