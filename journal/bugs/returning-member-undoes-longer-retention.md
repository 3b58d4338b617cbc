# A member that missed a longer retention made all three drop batches

- **Found by:** An independent tester (a model).
- **How it showed:** The batches of 27 windows got 410 once the member was back.
- **Cause:** It went on expiring by its old catalog, and a trio drops whatever any member has.
- **Fix:** A member drops a window for its age only once a peer's clock and retention have called for that too. Letting each member keep its own limit would have left those batches on fewer disks, with no way to vouch for them.
- **Test:** `RoomTest.aMemberThatMissesALongerRetention…`.
- **Cost:** Three more bytes in each message between members. A member that is alone expires nothing by age. Two members that both miss the change still go by the old retention, as they must when none has been made.
