# A batch with no rival got 409 from every member

- **Found by:** An independent tester (a model).
- **How it showed:** It went to all three with its rows in three orders, as one paused.
- **Cause:** Pairs of rivals are judged apart, by different members, so three could each lose to another. A loser with no winner was refused for good.
- **Fix:** Such a batch starts afresh under a key derived from its own, so a 409 always has a saved rival. A total order was considered first, but a pair's verdict must favour a batch that may have three claims, which two members can't rule out. A key that ignores the rows' order would cost a sort for each batch, and not cure different rivals.
- **Test:** `OverlapTest.oneOfThreeRivalsWinsThoughAMemberPauses`.
- **Cost:** Such a batch is stored twice.
