# Revoking a tenant leaves its named tokens working

**Found by** an independent tester (a model).

After `braid revoke aurora`, a token made with `--tenant aurora --name aurora-grafana` still read and deleted that tenant's rows.

**Cause.** Nodes compared the list with a token's id and name alone.

**Fix.** They compare its tenant too. So a tenant whose default name was revoked under 0.7, and who then got a token with another name, is now shut out. The changelog has the step.

The same tester saw that `braid token --stream ,` gave a token with no limit, as a script with unset variables would. Empty names are now refused, for `--site` too.

**Tests.** `AccessTest.revokingATenantEndsItsNamedTokensToo` and `TokenCommandTest.anEmptyListOfStreamsOrSitesIsNoTokenForAll`.
