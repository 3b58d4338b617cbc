# A tenant with a blank in its name couldn't be revoked by it

**Found by.** An independent tester (a model).

**How it showed.** `braid revoke 'Acme Networks'` was refused, and the token worked on.

**Cause.** Such a tenant's tokens are named by a hash, which only `braid token` computed.

**Fix.** `TokenNames` has the mapping, for the command and the API too. What looks like a key or a damaged token is still refused. A tenant that is called like a role needs `--name`, since it would share the staff's.

**Test.** `OperationsTest.aTenantIsRevokedByItsOwnName`.

**Cost.** None.
