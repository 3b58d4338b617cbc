# A routing agent with two addresses never started while one was down

**Found by** an independent tester of this round's fixes (a model). With a-2 dead, `braid agent --format ris-live --to a-1,a-2` sent and spooled nothing for 40 s, and went on only when a-2 was back.

**Cause.** One of our own fixes. So that one lagging node can't condemn a batch, a 400 had become final only once most addresses had given it. The agent learns a stream's columns from a deliberate 400, and one of two is never most.

**Fix.** That question has no rows at stake, so it takes the best answer once every address has refused or failed.

We left the rule for real batches as it was, and [mended it later](two-addresses-never-condemn.md).

**Test.** `ClientTest.oneOfTwoNodesTellsTheColumnsWhileTheOtherIsDown` timed out before the fix.

**Cost.** None.

**Rerun.** The script holds: all 37 route changes were saved.
