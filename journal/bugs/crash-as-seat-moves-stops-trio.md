# One crash as a seat moved stopped the trio

- **Found by:** An independent tester (a model).
- **How it showed:** After `nodes replace`, a member that stayed was killed. The site gave no receipt and no window again.
- **Cause:** The heir had to merge from both peers, the leaver had retired, and a move was undone only for a lost disk.
- **Fix:** An heir takes no part until the catalog switches to it, and the leaver stands by. The placer gives the seat back if a node or disk fails first. See [changing-layout](../changing-layout.md).
- **Test:** `LayoutFaultsTest.asASeatMoves`, and `SeatModel`.
- **Cost:** A move takes one more round of the catalog before the heir counts. Reports have a new part.
