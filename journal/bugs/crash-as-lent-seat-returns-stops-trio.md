# One crash as a lent seat went back stopped the trio

- **Found by:** An independent tester (a model).
- **How it showed:** The placer returned a seat by itself, and a member was killed just then. No window came again.
- **Cause:** That of [a seat that an operator moves](crash-as-seat-moves-stops-trio.md).
- **Fix:** An heir takes no part until the catalog switches to it, and the leaver stands by. The placer gives the seat back if a node or disk fails first. See [changing-layout](../changing-layout.md).
- **Test:** `LayoutFaultsTest.asALentSeatGoesBack`.
- **Cost:** A move takes one more round of the catalog before the heir counts. Reports have a new part.
