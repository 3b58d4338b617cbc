# A keyed one-off made the batches behind it late

- **Found by:** An independent tester (a model).
- **How it showed:** 80 punctual sources on one connection were given up on.
- **Cause:** Answered requests counted towards the pipeline's limit, so the connection stopped reading. The one-off waited for the seal, and that for the unread batches, while the node vouched that it had read everything.
- **Fix:** Only requests with no outcome count, and waiting replies take room from the replies' budget. A pipeline that stands still for 150 ms is reported to ingest as a refusal, and its keyed one-offs cease to count.
- **Test:** `UnrulyClientsTest.aSlowReceiptHidesNoBatchThatIsPipelinedBehindIt` and `ingestHearsOfAPipelineThatIsNoLongerRead`.
- **Cost:** A probe that dies during such a stall gets the long wait.
