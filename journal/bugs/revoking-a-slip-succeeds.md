# Revoking a slip succeeded, and ended no token

**Found by** an independent tester of fixes (a model). `braid revoke 'bob,carol'` exited with 0. No released build had the bug.

**Cause.** To let [a tenant with a blank](tenant-with-a-blank-cant-be-revoked.md) be revoked, any text that was no name was hashed as a tenant's. The cluster has no list of tenants to check that against.

**Fix.** That guess is undone. Such a text is refused, as in 0.5, and `braid token` prints the name to use.

**Test.** `OperationsTest.aSlipIsNotRevokedAsIfItWereATenant`, which replaces the test of the guess, and the script of this name.

**Cost.** Such a tenant is revoked by its printed name, and not by its own.
