# A rank `< 2` kept late rows from a `LATEST`

**Found by** an independent tester (a model), who saw it once.

**How it showed.** `QUALIFY ROW_NUMBER() OVER (… ORDER BY ts DESC) = 1` let them in, and `< 2` did not.

**Cause.** The ranking got a limit of 2, and only a limit of 1 counts as picking each key's newest.

**Fix.** Below a `LATEST` it is planned as `<= 1`.

**Test.** Two views of `LateRowsTest.aWithdrawalReachesTheTableHoweverLateUnlessTheRouteHasChangedSince`.

**Cost.** [A table that 0.5 began](../amended-plans.md) is filled as before, until its readers are dropped.
