# A finished source was awaited again, and counted as missing

- **Found by:** The simulator, in seed 30 with two storms, once another change had redrawn it. Seed 51002524 at d4c1b238 took two such sources for an outage, and passes there with this fix alone.
- **How it showed:** A source's last batch was saved before an earlier one. The trio restarted, and then got the earlier one. A window waited 8 s, and counted the source as missing.
- **Cause:** A start forgets sources that finished some windows ago, so the earlier batch passed for a newcomer's first.
- **Fix:** If an old batch is the newest that a member knows of an awaited source, it looks in its log for batches that continue it up to a last one.
- **Test:** `BoundedWaitsTest.norDoesABatchThatItsSourcesLastHasOvertaken`.
- **Cost:** One look into the index for such a batch.
