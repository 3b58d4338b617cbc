# A batch that got 409 was saved when it was sent again

- **Found by:** An independent tester (a model).
- **How it showed:** Three rivals all got 409, and one then got 200 with its rows reversed.
- **Cause:** Pairs of rivals are judged apart, by different members, so three could each lose to another. A loser with no winner was refused for good.
- **Fix:** See [one-batch-refused-by-all](one-batch-refused-by-all.md).
- **Test:** `OverlapTest.oneOfThreeRivalsWinsThoughAMemberPauses`.
- **Cost:** None beyond that.
