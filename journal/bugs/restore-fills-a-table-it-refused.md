# A restore filled a table that it had refused, and so showed the staff's rows to tenants

**Found by** an independent tester (a model), on real processes.

**How it showed.** A table was made again with a `tenant_column`. The restore said that it was not restored, yet a tenant then read the backup's row.

**Cause.** The placer and the node that sent the rows each decided whether the table matched, by different rules.

**Fix.** Only the placer decides. It gives the ids of the tables that match, and rows go only to those ids.

**Test.** `RestoreTest.aTableWithAnotherPolicyGetsNoRows`.

**Cost.** None.
