# An export went on to its end after its token was revoked

**Found by** an independent tester of the gateway (a model).

**Cause.** Event streams checked their token again as they ran, and exports didn't.

**Fix.** An export checks it before each step, and fails as it does for any other cause: with an `error` line and a reset.

**Test.** `BatchesTest.anExportEndsWhenItsTokenIsRevoked`.

**Cost.** One lookup for each 256 KiB.

**Rerun.** The script that showed it passes on real processes.
