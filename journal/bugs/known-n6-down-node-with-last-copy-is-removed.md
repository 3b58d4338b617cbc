# A node that was down was removed with the last copy of kept windows

**Found by** an independent tester (a model), on real processes.

**How it showed.** The only console node was killed, another was added, and the first was removed without force. An earlier text's windows then got 410.

**Cause.** A node with no report counted as holding nothing.

**Fix.** It counts as holding everything, so it may go only if the others are whole. See [the inventory](../inventory.md).

**Test.** `InventoryTest.aNodeThatIsDownMayHaveTheLastCopyOfAnEndedVersion`.

**Cost.** Beside a gap that nobody can fill, removing a dead node takes `--force`.
