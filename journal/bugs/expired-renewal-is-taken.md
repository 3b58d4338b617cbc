# An expired certificate replaced a good one, with no warning

**Found by** two independent testers of the operator's tools (models), by reading. A node would then have refused every new TLS client.

**Fix.** A renewal that has expired is refused like one with the wrong key: the old certificate stays, and the node warns `reload-failed`. A node still starts on an expired one, since it has no other and its peers need it.

**Test.** `TlsTest.anExpiredCertificateDoesNotReplaceAGoodOne`, which failed before.

**Cost.** None.
