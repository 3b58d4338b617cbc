# A large table refused its backup, and then its tenants

**Found by** a model, while fixing [one tenant's reloads](one-tenants-reloads-lock-the-table.md).

**Cause.** A backup, each part of a restore, and the division by tenant all took the whole table into an eighth of the heap.

**Fix.**

- A table that is too large for one answer is read in pages, by ranges of its keys' hash. All are as of one window, so the backup shows one moment.
- A restore compares its rows range by range.
- The division leaves out tenants when it runs out of room, last those who are asking. One that was left out causes a new division.

**Not taken.** Refusing growth instead: an admin's `INSERT` doesn't read the table, and one tenant could lock out the next.

**Tests.** `TenantNeighboursTest.aTableOfOverAnEighth…`, and `BackupsTest`.

**Cost.** A new parameter, `page`. Each page and each new division decodes the whole table, and its packed frames are in memory meanwhile. So the time for a backup grows with the square of the size, and a tenant's read gets 503 once a division takes over 6 s.
