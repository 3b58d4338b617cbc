# An acknowledged INSERT vanished, and a shown window changed

- **Found by:** It was known from reading. An independent tester (a model) showed it on real processes.
- **How it showed:** With one member of the table trio away, an `INSERT` was acknowledged. The cluster lost power, and the other two volumes went back. The table lacked the row, consoles got its window again without it, and nothing warned.
- **Cause:** The table trio had no witnesses, since the only way on from their alarm gave up every row.
- **Fix:** [It has them](../serials.md#the-table-trio). A change's answer waits for one, and a start asks them before it seals. `stop-waiting` goes on with the rows that are left.
- **Test:** `LostChangesTest`, and `SerialModel` without `THE_TRIO_HAS_A_WITNESS`.
- **Cost:** A round trip and a sync at a nearby node for each turn of changes. Two members that start together wait up to 10 s for a witness that is down.
