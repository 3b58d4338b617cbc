# The PostgreSQL sink ended at a passing error before TLS

**Found by** an independent tester (a model), by reading.

**Cause.** The driver's state 08004 was taken for a refused login. It also stands for a server that answers the request for TLS with an error.

**Fix.** It is final only until the sink has delivered a window.

**Test.** `SinkTest.aRejectedConnectionIsFinalOnlyUntilTheSettingsHaveWorked`. No real server was made to give that error.
