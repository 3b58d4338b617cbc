# A query that `alertmanager` named in another case never fired

**Found by** an independent tester (a model), on real processes, as a lead.

**How it showed.** Nothing fired, and only `check-config` had a note.

**Cause.** SQL ignores the case of names, but alerts looked for results by the exact one.

**Fix.** Alerts take the catalog's spelling, each time that they look for a query's results. No two queries can differ only in case.

**Test.** `AlertsTest.aQueryMayBeNamedInAnotherCase`.

**Cost.** None.
