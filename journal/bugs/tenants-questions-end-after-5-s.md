# A tenant's question ended after 5 s, whatever its quota

**Found by.** An independent tester (a model).

**How it showed.** With `work_seconds: 60`, a question of 8 s got 422.

**Cause.** A constant.

**Fix.** It may take `work_seconds`, from 5 to 60 s. Stopping it as soon as the quota is spent was rejected: a tenant that came back when told to would never get an answer.

**Test.** `QuotasTest.aQuestionMayTakeAMinutesQuota`.

**Cost.** Tenants share one engine at a node, so by default one may now wait 10 s for another, not 5.
