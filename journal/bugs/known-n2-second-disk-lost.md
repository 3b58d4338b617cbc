# An empty disk beside a restored one lost batches unnoticed

- **Found by:** An independent tester (a model).
- **How it showed:** The copy was from 2 s before the third member died. The export answered 200 without ten saved batches.
- **Cause:** The point that all three disks have passed moved only every ten windows.
- **Fix:** It follows each peer's promises, and is written with each note of progress. A copy from the third member's last two seconds, or from after its death, still passes.
- **Test:** `LostDisksTest.aDiskFromJustBeforeTheThirdMemberDiedIsKnownToBeOld`.
- **Cost:** None.
