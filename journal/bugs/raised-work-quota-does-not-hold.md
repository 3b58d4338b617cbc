# Raising `work_seconds` didn't let a tenant in

**Found by.** An independent tester (a model).

**How it showed.** After 5 s of work and a new quota of 60, it was told to wait 244 s.

**Cause.** Work was stored as the time to earn it, at the old rate.

**Fix.** `Quotas.use` converts each debt to the new rate.

**Test.** `QuotasTest.aChangedQuotaOfWorkHoldsForWhatHasBeenUsed`.

**Cost.** None.
