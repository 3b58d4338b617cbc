# A hedge that the network held up is saved after a 422 (open)

- **Found by:** `checks/campaigns/drawn-faults.py`, for 15 of 826 such batches with seed 3.
- **How it showed:** Two members refused a batch that was over 10 s ahead. The third was unplugged. TCP brought it the hedge seconds later, when the batch was within the limit, and it gave a receipt.
- **Cause:** The refusal depends on when a request arrives. The manual promises that "the request saved nothing", and that held. The changelog said that a 422 binds the trio, which was too much.
- **Fix:** None is possible. Take a second run, in which the source has read its 422, waited, and sent the batch again. That must be saved, since only a batch over 10 s ahead may be refused. The nodes get the same bytes at the same times in both runs. So a stored refusal would break the second, and a 503 in place of the 422 would break the promise of a 422.
- **Test:** `SavingTest.norIsItSavedByAHedgeThatTheNetworkHeldUp`, which is expected to fail. The campaign's check is [replaced](../changed-tests.md#the-campaigns-check-of-422).
- **Cost:** None. A source that sends that batch again gets its receipt, and it counts once.
