# After a sleep longer than the retention, the agent died of its own empty batches

**Found by** an independent tester of the clients (a model), with a retention of 60 s and SIGSTOP. The agent exited 2 at its next row.

**Cause.** The writer covers a sleep with empty batches. Those that had expired got 422, which was forgiven only for a last batch.

**Fix.** Any empty batch that has expired is dropped. The 422 for a clock that is ahead still stops the writer at once, since its rows would be refused too.

**Test.** `ClientTest.emptyBatchesThatHaveExpiredAreDroppedButAClockThatIsAheadStopsTheWriter`.

**Cost.** The client tells the two 422s apart by their wording.

**Rerun.** In the tester's script the agent exited 0.
