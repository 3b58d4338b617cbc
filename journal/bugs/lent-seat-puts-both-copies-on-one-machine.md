# A seat was lent to a node on a member's machine

- **Found by:** An independent tester (a model).
- **How it showed:** That machine then gave receipts alone, and they were lost with its disk.
- **Cause:** `TrioRepairs` only preferred another machine, and `Reseating` didn't look.
- **Fix:** A receipt needs a copy on another machine. See [two-machines](../two-machines.md). The placer keeps seats apart too.
- **Test:** `MachinesTest`.
- **Cost:** A site whose only spare shares a member's machine borrows from a neighbour, or stays at two members.
