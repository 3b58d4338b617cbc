# A grown cluster kept its tables at its first site

- **Found by:** An independent tester (a model).
- **How it showed:** With two of three sites up, a table from before the growth gave 503.
- **Cause:** The table trio's seats were chosen once, and only a death moved them.
- **Fix:** `TableSeats` says where the seats belong, for the trio's creation, its repairs and the placer's moves. They leave drained nodes, suspended sites and nodes that their site no longer lists, and spread over sites and machines.
- **Test:** `TableSeatsTest`.
- **Cost:** Each move copies the tables once.
