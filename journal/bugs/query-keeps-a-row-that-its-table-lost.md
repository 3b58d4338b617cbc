# A query kept a row that its table had lost

- **Found by:** A new test of the fix for [the table trio's snapshots](known-n2-table-trio-goes-back.md).
- **How it showed:** Two disks of the table trio lost an `INSERT`, and an operator had it go on. A query with a join gave 111 from then on, where the table's sum was 101.
- **Cause:** Replicas keep a table's rows, and get only its changes. Nothing told them that one had been taken back.
- **Fix:** The placer stops every query that reads such a table, and its mend reads the table afresh. The order now also works when the catalog knows of later windows than the disks have, which cost every row before.
- **Test:** `LostChangesTest.afterThatOrderNoQueryKeepsALostRow`.
- **Cost:** Those queries stop even if nothing was lost. Until the placer has acted, they can give a few more windows with the lost row.
