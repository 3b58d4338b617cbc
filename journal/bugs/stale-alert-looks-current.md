# A stale alert stayed red, and was last met "now"

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** On a customer's page, while results were stale.

**Cause.** Its age counted from the newest window.

**Fix.** While results are stale, a row says so, loses its colour, and ages by the clock.

**Test.** `CustomerPageTest.aStaleAlertSaysSoAndAges`.

**Cost.** None.
