# A batch that 70 others had overtaken revived a finished source

- **Found by:** An independent tester (a model), on real processes.
- **How it showed:** After a restart, the source was awaited again, and six windows were late.
- **Cause:** [Our fix](overtaken-batch-revives-a-finished-source.md) followed at most 64 batches in search of the last one. We had taken that for more than a source has in flight, but any number can pass one that is held up.
- **Fix:** The limit is gone. The search still ends at the first gap.
- **Test:** `BoundedWaitsTest.norDoesABatchThatItsSourcesLastHasOvertaken`, with 70.
- **Cost:** One look into the index for each batch that has overtaken it.
