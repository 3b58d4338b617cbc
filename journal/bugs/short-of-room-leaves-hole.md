# Kept results got a hole while history was short of room

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 180 MiB of 2 GiB free for 150 s, about 100 windows were lost.

**Cause.** Results expired whether or not history had saved them. Logs were held, but let go as soon as history stopped writing.

**Fix.** Both are held until half of the room that history leaves is used up. See [the inventory](../inventory.md).

**Test.** `HeldResultsTest` and `KeepingTest.resultsAreHeldFromTheFirstWindowThatIsInNoFile`. The limit itself needs a small disk, so only `checks/regressions/history/short-of-room-leaves-hole.py` tests it.

**Cost.** A disk that is short of room fills further. Past the limit there is still a gap, which questions and `status` name.
