# A refill that had not finished counted as done

**Found by** an independent tester (a model), on real processes.

**How it showed.** While one keeper copied raw history to a new disk, the other crashed and came back. `ok-to-stop` then let the other's disk be swapped, and the uncopied rows were gone.

**Cause.** A keeper called itself caught up after one round of fetching, whatever that had brought, and also if it had no room.

**Fix.** Nodes report the gaps in their files, and `Inventory` keeps a node that has a window which all other members lack. A former member now offers its files to the keepers, which used to ask only nodes of their own site. See [the inventory](../inventory.md).

**Test.** `InventoryTest.aKeeperStaysUntilAnotherMemberHasEachOfItsWindows` and `aNodeThatHasLostItsSeatIsNamedUntilItsRowsAreCopied`; `RawRowsTest.aFormerMemberAtAnotherSite…`.

**Cost.** A thread that looks at the list of files once a second, and a few bytes in each report.
