# A mended query's windows started no alerts

**Found by.** An independent tester (a model).

**How it showed.** After a stop of 12 s, some 50 rows never reached Alertmanager.

**Cause.** A stop ended the subscription, and the next began at the newest window.

**Fix.** `AlertRoute` outlives its subscriptions, and goes on where it was.

**Test.** `AlertsTest.aMendedQuerysWindowsAlert`.

**Cost.** None.
