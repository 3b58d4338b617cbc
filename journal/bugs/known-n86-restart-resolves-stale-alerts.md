# Restarting all alerting nodes while results were stale resolved every alert

**Found by.** An independent tester (a model).

**How it showed.** By reading, and then in a test.

**Cause.** Only memory knew which alerts were held.

**Fix.** A node that starts finds the rows of the last minute of results, asks Alertmanager which of them still fire, and holds those.

**Test.** `AlertsTest.soDoesARestart` and `butItBringsNoResolvedAlertBack`.

**Cost.** One GET of a query's alerts at a start. If all such nodes are down for longer than a lease, 45 to 60 s, nobody can renew it.
