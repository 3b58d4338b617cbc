# A restore that was run again left a large table half filled

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node died between the two requests that filled a table of 26 MiB. The same command then exited with 0, with 16,426 of 26,000 rows.

**Cause.** The command filled only tables without rows, so it took its own half for the cluster's.

**Fix.** Each part is compared with the table. The next goes in if the table has all earlier parts and none of this one's keys. See [restores](../restores.md).

**Test.** `RestoreTest.aTableThatWasFilledInPartIsFilledOn` and `BackupsTest.aLargeTableIsFilledOnIfItHasAllOfTheFirstPart`.

**Cost.** A new request, `POST catalog/restore/TABLE_ID`. Each part reads the table.
