# One tenant's reloads locked a table for everyone

**Found by.** An independent tester (a model).

**How it showed.** After 50 loads of newly named rules, every read, `INSERT`, `DELETE` and backup got 422, though the table had 2,001 rows.

**Cause.** A deleted key stays for ten minutes. No quota counted those, and every reading took them all into an eighth of the heap.

**Fix.** `TableReader` reads a table that doesn't fit by ranges of keys, and drops the deleted ones. A `DELETE` with a plain condition needs room only for what it deletes, and the cut by tenant only for packed rows. A tenant with ten quotas of deleted keys gets 429 for new keys, and can still replace and delete rows.

**Test.** `TenantNeighboursTest.deletedKeysLockNobodyOut`, `manyFullTenantsAreServedAndCanBeDeleted` and `aTenantPaysForItsDeletedKeysUntilTheyAreForgotten`.

**Cost.** A cut decodes the table twice more, and a large one once for each range. Live rows that pass an eighth of the heap still refuse a backup, and packed ones, which is about 120 full quotas at 384 MiB, refuse tenants. An admin can now delete them.
