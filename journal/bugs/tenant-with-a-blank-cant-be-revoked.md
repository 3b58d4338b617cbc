# A tenant with a blank in its name couldn't be revoked by it

**Found by.** An independent tester (a model).

**How it showed.** `braid revoke 'Acme Networks'` was refused, and the token worked on.

**Cause.** Such a tenant's tokens are named by a hash, which only `braid token` computed.

**Fix.** `braid token` prints the name by which to revoke such a token. The first fix, which hashed any other text, [was undone](revoking-a-slip-succeeds.md). A tenant that is called like a role needs `--name`, since it would share the staff's.

**Test.** The script of this name.

**Cost.** None.
