# SIGQUIT made the agent leave out the rest of a quiet fping run

**Found by** an independent tester (a model). 15 of 100 pings counted, and the agent exited with 1.

**Cause.** Our fix for [restarted agents](restarted-agent-repeats-a-whole-run.md) withheld every total that is far beyond its reports. A quiet run with SIGQUIT prints the same bytes. A test said so, and we changed the test.

**Fix.** The bytes can't tell the two apart, but the spool can. `FpingMemory` keeps an empty file there from an input's first report until the input ends with all totals. Only with that file, or a known period, are such totals withheld.
Asking only whether the spool is new would have failed every run from cron but the first.

**Test.** The script of this name, and `FpingTest.pingsThatASummaryFarBeyondTheReportsMayRepeatAreRefused`, restored; both failed before. `quietRunsThatGetSigquitCountWholeWithOneSpool` is new.

**Cost.** After a `-Q` run that gave no totals, the next such summary is still refused: that run would print the same if it had gone on. `alsoAfterARunThatWasKilled` is expected to fail.
