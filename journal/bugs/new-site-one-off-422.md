# A new site refused rows with no time for good, and saved part of the request

**Found by** an independent tester of ingest (a model). Before an added site's first window, a row with no `ts` got 422. A request that also had a timed row got 422 too, and that row was exported.

**Cause.** `Stamper` stamps in the first open window, which was up to two minutes away. `Intake` refused that stamp as ahead of the clock, after the gateway had saved the timed part.

**Fix.** A stamp is not the sender's doing, so `Stamper` turns any refusal of it into 503, with or without an idempotency key.

**Test.** `OneOffTest.aRowWithNoTimeIsNotRefusedForGoodAtASiteThatHasYetToOpen`.

**Cost.** None.

**Rerun** of the case that showed it, once, on real processes: neither request got a final refusal.
