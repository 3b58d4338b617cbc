# Changing `alertmanager` while results were stale resolved every alert

**Found by.** An independent tester (a model).

**How it showed.** Listing a second query resolved the first one's alert a minute later.

**Cause.** `Alerts.use` began afresh, and old rows start no alert.

**Fix.** A query and an address that stay keep their route. Logins and authorities change under it.

**Test.** `AlertsTest.aChangedSettingKeepsStaleAlertsFiring`.

**Cost.** None.
