# A join of a session with earlier ones was accepted, and never matched

**Found by** an independent tester (a model), on real processes.

**How it showed.** No outage was ever found to have come back.

**Cause.** A session's bounds counted as if `FROM` gave its whole look-back.

**Fix.** A comparison of two sessions' bounds is refused unless one side comes through a window or a table.

**Test.** `TimeBoundsTest.aSessionIsComparedWithOthersOnlyIfFromGivesThose`.

**Cost.** A stored query goes on as it was.
