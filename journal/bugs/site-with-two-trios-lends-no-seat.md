# A site with two trios lent a dead member's seat to none of its own nodes

- **Found by:** An independent tester (a model).
- **How it showed:** 90 s after a member's death its seat had not moved, and a second death stopped all results, beside four sound nodes.
- **Cause:** A spare had to be in no trio, and a neighbour at another site.
- **Fix:** The site's own nodes are the nearest neighbours.
- **Test:** `TriosTest.soDoesOneWhoseOtherNodesAreASecondTrio`.
- **Cost:** While it lasts, the guest's death takes a member from two trios.
