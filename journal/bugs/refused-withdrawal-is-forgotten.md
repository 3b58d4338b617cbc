# A route whose withdrawal was never saved was forgotten

**Found by** an independent tester (a model). It was a lead, from reading.

**Cause.** `RouteLog` logged a withdrawal 2 s after its row, at any receipt, and the shutdown hook logged the rest even after a failure.

**Fix.** It logs only those before `StreamWriter.savedUntil`.

**Test.** `AgentProcessTest.aWithdrawalWhoseBatchIsRefusedIsSentAgainByTheNextRun`.

**Cost.** None.
