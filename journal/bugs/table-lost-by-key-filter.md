# Other changes around a table emptied it too

**Found by** an independent tester of SQL (a model). Besides [a filter on the key](key-filter-empties-table.md), a filter on the other side of a join, the key's columns in another order,
and one more aggregate over the same rows each emptied the table.

**Cause.** The same: all of these changed the optimised input, from which the id is made. Aggregates over the same rows were merged into one, so a table's input gained the other's calls.

**Fix.** A table's input has an optimiser of its own, and its key is sorted.

**Test.** `TableIdentityTest.theKeysOrderAndAnotherAggregateOfTheSameRowsKeepTheTable`, which found 0 of 124 keys before.
The script that first showed it passes on real processes.

**Cost.** An aggregate inside a table and one beside it are now computed and sent separately.
