# A replacement that computed a `LATEST`'s column otherwise emptied the table

**Found by** an independent tester (a model), on real processes.

**How it showed.** `v * 2` became `v * 3`, the replacement got 200, and 100 keys were gone.

**Cause.** The refusal compared formulas, and had been widened case by case.

**Fix.** A replacement gets 409 whenever it leaves a table for a younger one whose key comes from any of the same columns of a stream. `--force` goes ahead, since dropping the query would also end its history. The check is made once, with the request.

**Test.** `SameLatestTest.soIsOneThatComputesItOtherwiseUnlessItIsForced`.

**Cost.** Such replacements need `--force`, as does the upgrade of `customers.sql`. Filling the new table from the log would work only until the input expires, so a script would pass in a trial and fail later.
