# An emptied typed table stopped the sink for good

**Found by** an independent tester (a model). It was a regression of [the refill](restore-of-typed-table-leaves-hole.md).

**Cause.** The sink waited for a restore of rows that had expired.

**Fix.** If the table is empty, it goes on without them, and says so.

**Test.** `DeliveryTest.butNotRowsThatWereAllDeleted`.

**Cost.** Windows pause for 30 s after a `TRUNCATE`.
