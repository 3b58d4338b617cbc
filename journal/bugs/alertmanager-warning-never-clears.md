# `alertmanager-failing` stayed after Alertmanager was back

**Found by.** An independent tester (a model).

**How it showed.** With no further alert, all nodes still warned 80 s later.

**Cause.** Only a post of alerts raised or cleared the warning.

**Fix.** While it warns, or when its look at the clock fails, the client posts an empty list.

**Test.** `AlertsTest.theWarningEndsWithTheOutageThoughNothingFires`.

**Cost.** One request each 5 s during an outage.
