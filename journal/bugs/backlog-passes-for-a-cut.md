# One probe's backlog started a dead probe's 10 s again

- **Found by:** An independent tester (a model), with the simulator.
- **How it showed:** In seed 83400940 of 0.5, a window waited over 14 s with no fault.
- **Cause:** A node expects another request one span after each. A returning probe sent 47 batches in 10 ms, so two nodes that had no other senders each expected more than eight. None came, which passed for a clear cut.
- **Fix:** `ExpectedRequests` counts sources.
- **Test:** `FalseAlarmsTest.oneProbesBacklog…`, whose window took 19.7 s before the fix.
- **Cost:** Up to eight comparisons of names for each batch, until a slot of 20 ms has eight sources.
