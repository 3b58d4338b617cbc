# A token of the old key could be traded for a login that outlived the change of the secret

**Found by** an independent tester of the gateway (a model). Between the second and third steps of changing the secret, the holder of an old token signed in. The cookie then had
the token's full role for seven more days.

**Cause.** A login and its `read_token` were signed with the first key, whichever key had verified the token that was shown.

**Fix.** `Doorkeeper.derive` signs with the key of the token that was shown, and the gateway has no other way to sign.

**Test.** `AccessTest.aLoginEndsWithTheKeyOfTheTokenThatMadeIt`.

**Cost.** Someone who signs in with an old token during the change has to sign in again after it, as the manual already said.

**Rerun.** The script that showed it passes on real processes.
