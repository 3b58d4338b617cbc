# One probe that was always late made `braid export` fail

- **Found by:** An independent tester (a model).
- **How it showed:** With one clock 80 s slow, every sealed export of a span with that probe's position got 503.
- **Cause:** A fault in the fix of [export-omits-arrived](export-omits-arrived.md). A range with a late batch that has yet to arrive was not sealed, and there always was one.
- **Fix:** Such an export waits for the seals of the notices that it has found, and then begins again. It leaves out the wholly late batches that came meanwhile, which had no receipt when it was asked for.
- **Test:** `OverlapTest.aProbeThatKeepsSendingLateBatches…`. The test of the refusal now holds the window of arrival open.
- **Cost:** That export begins up to 2 s later, and compares twice. One whose range would expire meanwhile doesn't wait.
