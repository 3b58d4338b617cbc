# One crash while an heir copied the history stopped tables and exports

- **Found by:** An independent tester (a model).
- **How it showed:** They got 503 until the dead member was back, and its seat was never lent.
- **Cause:** The heir needed both peers' histories, although the two had copied from each other.
- **Fix:** Once they have, one of them serves for both, and the heir can vouch for a range before it is whole.
- **Test:** `HeirTest.anHeirGetsTheWholeHistoryFromOnePeerIfTheOtherDiesAfterTheSwitch`.
- **Cost:** None.
