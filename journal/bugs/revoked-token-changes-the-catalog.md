# A revoked token could still change the catalog, and undo its own revocation

**Found by** a developer (a model), while writing out why [a cut-off site's revoked tokens](known-k25-revoked-token-at-a-cut-off-site.md) do no harm beyond that site. They did.

**How it showed.** In virtual time, a change that a cut-off node had let in took effect after the heal, although its token had been revoked meanwhile. A cut of half a second was enough.
At a real node, a request whose head came before the revocation and whose body came after it was served. A slow body may take a quarter of an hour.

**Cause.** A token was checked once, at the request's head. A forwarded change is then sent again each second, with the node's newest version, so the placer's check for stale senders passed too.

**Fix.** A request carries its check. The gateway repeats it after the body, and the forwarder before each try. The placer takes no change from a node whose version is older than the last change of the revocations.
We first meant to end all waiting changes at a revocation, which needs no token. But a script that revokes and then goes on would have had its next command refused.

**Test.** `AbandonedChangeTest.aRevokedTokenUndoesNothingThroughANodeThatHasYetToHear` and `AccessTest.aTokenThatIsRevokedWhileItsBodyComesChangesNothing`. All four cases failed before.

**Cost.** A change that directly follows a revocation may take a second longer.
