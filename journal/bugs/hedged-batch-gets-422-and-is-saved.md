# A hedged batch got 422 from one node, and was saved by another

- **Found by:** An independent tester (a model).
- **How it showed:** It was 11.5 s ahead, and the second node read it after a pause.
- **Cause:** A batch was judged by when it was read.
- **Fix:** `ReadThrough` knows how long a request may have lain through a stall, also at a forwarder. If that could change the verdict, the answer is 503. So it is in the first half second beyond the limit. A hedge that is sent later than that, because the 422 was lost, is a new request.
- **Test:** `SavingTest.aBatchThatOneNodeRefusesForItsClockIsNotSavedByAnotherThatReadsItLater`.
- **Cost:** After a pause of over 10 s, the requests that waited for it may get 503.
