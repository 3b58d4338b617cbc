# A listener's `Error` stranded its batch

**Found by** an independent tester (a model). `close` waited 30 s, and named no cause.

**Cause.** Only a `RuntimeException` was caught, so the sending thread ended.

**Fix.** An `Error` is reported in the same way.

**Test.** `ClientTest.aListenersErrorIsReportedAndStrandsNoBatch`.

**Cost.** None.
