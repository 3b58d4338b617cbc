# The table trio took two nodes of one host

- **Found by:** An independent tester (a model).
- **How it showed:** One lost machine stopped every table.
- **Cause:** Its candidates were sorted by site and name alone.
- **Fix:** `TableSeats` sorts by machine and host too, and the placer moves seats that are badly placed.
- **Test:** `MachinesTest.theTableTrioTakesThreeMachines`.
- **Cost:** None.
