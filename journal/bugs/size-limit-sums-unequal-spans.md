# After `retention_size` had cut one log, SQL summed sites over unequal spans

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two sites each saved rows that sum to 10. One outgrew its size limit, and a question then gave 10 and 0, with status 200.

**Cause.** One mark in the catalog stood both for input that a shorter retention had let go, which nobody owes, and for input that one log had no room for. Results had the same mistake:
a query with no retention of its own began wherever consoles could read from, so a lost or skipped window took all earlier ones out of the answer.

**Fix.** `Catalog.retainedFrom` says from when everything is owed, by the retention time alone. Whatever is missing after that is a gap, and the refusal names it. Trimming all sites to the shortest log was the other option, but a sum over "the last day" would still have been short.

**Test.** `CoverageTest.aLogThatWasLostIsAGapButOneThatExpiredIsNot` and `resultsThatWereLostAreAGapToo`; `OperationsTest.queriesLetGoOfInputThatALogHasNoRoomFor` and `aLongerRetentionOwesOnlyWhatTheShorterOneKept` in `control`.

**Cost.** Where the size limit cuts, questions need a bound on `ts`. The catalog has a new section. An earlier one [uses its old mark](upgrade-takes-expiry-for-a-gap.md).
