# A revoked token's sessions stayed open

**Found by** an independent tester (a model).

**How it showed.** A cursor gave rows 30 s after the revocation, and the tenant's new token found its quota taken.

**Cause.** The token was checked only by a new question or change, and a refusal ended nothing.

**Fix.** Each fetch checks it, and so does a watcher every 0.4 s, which ends the session.

**Test.** `PostgresTest.anIdleSessionEndsWithItsTokenAndItsCursorGivesNoMoreRows`.

**Cost.** A step on the loop for each.
