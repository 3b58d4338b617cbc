# Held windows were computed with a table that was created after them

**Found by** an independent tester (a model), on real processes.

**How it showed.** Thirteen windows from before a drop saw the empty table that had taken the name.

**Cause.** That of [the crash](suspension-after-drop-table-ends-placers.md), but the name had been used again.

**Fix.** The same: a name is resolved once.

**Test.** `ScriptsTest.heldWindowsReadTheTableThatWasDroppedAfterThem`.

**Cost.** None.
