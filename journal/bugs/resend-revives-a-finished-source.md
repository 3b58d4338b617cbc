# A resend made a member await a source that had finished

- **Found by:** The simulator.
- **How it showed:** Seed 83402246 of 0.5 failed with `gave-up-wrongly`: a window missed two sources, and only one was gone.
- **Cause:** A restarted member took the source of a resent old batch for a new one, and copied the batch with its old mark. A peer that lacked the batch then awaited the source.
- **Fix:** The mark is kept only for a source that is awaited, or on its newest batch.
- **Test:** `ClosingAcrossRestartsTest.aStrayResendAtARestartedMemberMakesNoPeerAwaitASourceThatHasFinished`.
- **Cost:** None.
