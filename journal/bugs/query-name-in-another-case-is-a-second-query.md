# A query's name in another case made a second query

**Found by** an independent tester (a model), on real processes.

**How it showed.** `Totals` ran beside `totals`, and one-off SQL could read neither.

**Cause.** The catalog compared names exactly, and each kind apart.

**Fix.** A new query, stream or table with a primary key gets 409 if any of those has its name, in any case.

**Test.** `ScriptsTest.aNameMeansOneThingInAnyCase`.

**Cost.** A script that gives a new query the name of a stream must be changed. Existing ones can still be replaced and restored.
