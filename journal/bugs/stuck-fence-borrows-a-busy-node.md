# A stuck fence got no node on machines that are half busy

- **Found by:** An independent reviewer (a model), by reading.
- **How it showed:** A fencer died, and the fenced member came back. With every machine half busy, no node was lent the fencer's seat, and the site stayed stopped.
- **Cause:** A neighbour was lent only after 60 s, and only if its load and a member's added up to 70% at most, even to a trio that had stopped.
- **Fix:** [Such a trio gets the idlest node](../lent-seats.md#busy-neighbours-and-the-sites-own) that has the disk for it, after 30 s.
- **Test:** `TriosTest.aTrioThatHasStoppedBorrowsEvenABusyNode…`.
- **Cost:** The guest may be overloaded until the fencer returns.
