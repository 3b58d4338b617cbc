# The rule for late rows changed in tables that 0.5 began

**Found by** the developers, by reading.

**How it showed.** It was not run. After an upgrade, a replica that replayed a late row would have kept a count of 3 where consoles had seen 1, and where a twin with a later checkpoint still had 1.

**Cause.** [The fix](late-row-replaces-its-seconds-count.md) was in the operator, so it applied to stored plans.

**Fix.** The rule belongs to the table. One that an earlier release began keeps the old rule for all its readers, so that they agree.
An [amended plan](../amended-plans.md) would give it another id, but a query has all amendments or none, so one that read an old and a new table would have begun one of them empty.

**Test.** `FormerTableChoiceTest.aLateRowRevisesACountOnlyInATableThat05BeganAndThenForAllItsReaders`.

**Cost.** A table has one more field. An old one gets the fix only once all its readers have been dropped.
