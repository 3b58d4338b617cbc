# A keyed one-off was never saved while its site sealed 3 s behind

- **Found by:** An independent tester (a model).
- **How it showed:** Every try got 503.
- **Cause:** It waits for the seals to reach the window of its arrival, and each resend had a new one.
- **Fix:** A member remembers when a request that timed out first came.
- **Test:** `OneOffTest.aKeyedRequestThatIsSentAgainIsSavedWhileTheSealsStayBehind`.
- **Cost:** It still takes a second try at one member. Each shard remembers up to 16,384 ids.
