# Two tables had one id

**Found by** an independent tester of SQL (a model). Two queries kept a join with two fixed tables, by customer and by city. After a restart, one showed the other's rows.

**Cause.** The text that an id digests called the columns of every fixed table `value0`, `value1` and so on, and didn't say from which side of a join a column came.
A top N named its order by position, and an aggregate's calls didn't name their step.

**Fix.** An exact text marks each column with its side and step, and all comparisons use it. Ids also name files, so the old text stays for tables that began under 0.3.
No new field was needed: a version already maps table ids to first windows, and a table is stored under its exact id if that map has it. New versions get such entries once the cluster is upgraded.
For a table that only filters and computes, the two ids are the same.

A node that finds two different tables of 0.3 under one name stops the query whose rows were never stored, with `state-lost`. If either has been replaced since, the rows may be mixed, and both stop.

**Rejected.** Renaming such tables in place, so that they rebuild from the input. Replicas that were seeded from the wrong rows would have gone on giving them.

**Test.** `TableIdentityTest.tablesThatTakeColumnsFromDifferentFixedTablesKeepTheirOwnRows` showed a customer as a city before. `ReleasedDataTest` opens such a pair as a real 0.3 stored it.
The script that first showed it passes on real processes.

**Cost.** Ids are worked out twice. Until the last node is upgraded, new tables get the old ids.
