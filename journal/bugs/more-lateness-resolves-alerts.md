# Alerts resolved and fired again when a replacement allowed more lateness

**Found by** an independent tester (a model), by reading the code.

**How it showed.** Results paused by the difference, and after about 70 s every lease ran out.

**Cause.** Alerts were held only while results were stale. The next window was not due yet, so they were not.

**Fix.** The time of each firing alert's row moves on by the pause, so the row is as old afterwards as it was before. Leases stay as short as ever, so a query that is dropped meanwhile lets them lapse. Treating the pause as staleness was the first idea. That hold ends after ten minutes, and would leave too short a lease for a row that comes once a minute.

**Test.** `AlertsTest.aPauseForMoreLatenessDoesNotAgeAnAlert`, with a restart in the pause, and `norDoesItOutlastItsQuery`.

**Cost.** One more pass over the firing alerts at each flush, off the loop.
