# A second restore changed a `LIMIT` of 0.3, and none named lost suspensions

**Found by** independent testers (models), by reading.

**How it showed.** In the simulator, a query from a backup of 0.3 kept its meaning in one restore, and took today's in a restore of the next backup. A restore also exited with 0 while a site that had been suspended counted again.

**Cause.** A backup that said on which definitions a query was planned was always planned by today's rules. Backups had no suspensions or drains.

**Fix.** If today's plan lacks the saved fingerprint, the earlier rules are tried. A backup lists suspended sites and drained nodes, and a restore names those that aren't so now, with the command for each.
It doesn't apply them: a second run would undo a later `resume`, and windows that leave a site out stay so.

**Test.** `RestoreTest.aLimitOfRelease03KeepsItsMeaningThroughEveryRestore` and `suspensionsAndDrainsThatTheClusterLacksAreNamed`.

**Cost.** Two new fields in a backup, which earlier ones simply lack.
