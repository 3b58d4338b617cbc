# A switch beside a half-renewed certificate ended every node

**Found by.** An independent tester (a model).

**How it showed.** The dry run passed, and `status` said that nothing was wrong. Every successor then failed to load the pair.

**Cause.** A standby only read the cluster file. And `reload-failed` was in no node's report.

**Fix.** A start and a standby share `Endpoints`, which loads the certificate, and checks the addresses and the secrets' modes. The standby checks again after warming up, and checks the room for a conversion. `status` shows `reload-failed`.

**Test.** `TlsTest.aStandbyRefusesWhatWouldEndAStart`.

**Cost.** None.
