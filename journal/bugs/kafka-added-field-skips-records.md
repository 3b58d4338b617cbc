# A field that is no column made the agent skip records that have no `ts`

**Found by** an independent tester (a model). A producer added an id or an empty map. A third of the ids, and every map, were taken for a misspelt `ts`.

**Cause.** The test for a misspelt `ts` went by the value alone. It suits a row that would otherwise get the present, but a Kafka record has a time of its own.

**Fix.** In a record that has a timestamp, only a field that is also called a time casts doubt.

**Test.** `AvroTest.aFurtherFieldIsNoMisspeltTimeWhereTheRecordHasOne`.
