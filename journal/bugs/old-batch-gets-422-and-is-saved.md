# A batch at the retention's edge got 422, and then a receipt

- **Found by:** An independent tester (a model).
- **How it showed:** Two members refused it for good, and the third saved it.
- **Cause:** Each member went by the oldest window that it kept itself.
- **Fix:** Members tell each other that window. The refusal is a 503 while a peer that is in touch keeps more, or none is in touch.
- **Test:** `SavingTest.aBatchIsTooOldOnlyOnceEveryMemberHasDroppedItsWindow`.
- **Cost:** Five more bytes in each message between members.
