# A test of the client failed on a busy machine

**Found by** CI, once. `BacklogTest.anEndDoesNotLeaveDuringAnOutage` saw a `last` batch leave while the mock site refused everything.

**Our wrong guess** was the change to the spool's syncs, which had just been merged.

**Cause.** The test's. It took the first refusal as proof that a batch was waiting. If a receipt is slow, the client hedges, and the refused request can be a spare copy of a batch that the site has saved.
Then nothing waits, and `last` may rightly leave. Delaying the mock's first receipt by 400 or 800 ms made it fail in the same way, and by 600 ms didn't.

**Fix.** The test waits for the refusal of a batch that was never saved, and then for five more refusals, as before. It passes with all three delays, and fails if the client's guard is taken out.

**Cost.** None.
