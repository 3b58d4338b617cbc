# A time that named its zone was guessed in the hour that the clocks repeat or skip

**Found by** an independent tester of the clients and connectors (a model). `2027-10-31 02:30 CET` became 00:30 UTC, an hour early.

**Cause.** The check for a change of the clocks ran only for a time with no zone.

**Fix.** It runs for any time with no offset. Under a pattern with `z`, the abbreviation decides. The root locale writes no abbreviations, so the first version refused those too.

**Test.** Two cases in `AgentTest.valuesWithNoSingleMeaningAreRefused` and one in `valuesKeepTheirMeaning` failed before the fix.

**Cost.** None.

**Rerun.** The tester's script found no guessed time.
