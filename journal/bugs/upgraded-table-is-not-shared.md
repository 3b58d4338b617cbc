# After an upgrade from 0.4, queries with the same `LATEST` disagreed for good

**Found by** an independent tester (a model), on real processes.

**How it showed.** The old readers counted 100 keys, and the new ones none.

**Cause.** 0.4 kept only the rows that passed a reader's filter, so a reader without it began an empty table. And two old tables with baselines were never united.

**Fix.** The whole table begins where the filtered one did, or its query gets 409 if that input has expired. Tables with baselines [are united](same-latest-of-sums-disagrees-for-good.md).

**Test.** `tables/upgraded-table-is-not-shared`, and `FormerTableChoiceTest`.

**Cost.** The refusal. A whole table that 0.5 has already begun beside a filtered one stays as young as it is.
