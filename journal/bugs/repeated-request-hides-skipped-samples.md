# A repeated request got 204 for samples that were skipped

**Found by** an independent tester (a model). Its first try had got 503.

**Cause.** The agent remembered only how many of a request's rows were done.

**Fix.** It also stores how many of those were skipped, and answers every try from that.

**Test.** `PushedRequestsTest.soDoesARepeatWhoseFirstTryHadNoReceipt`.
