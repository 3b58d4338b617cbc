# A baseline moved past windows that no console had had

**Found by.** The simulator, run by an independent tester (a model).

**How it showed.** `table-unsafe`, in seed 91400074 of 0.7. No run lost a row by it.

**Cause.** Console nodes store a new version's windows while the one before it is unfinished. `Baselines` took those for given, though that version could still be taken back with its checkpoints.

**Fix.** A baseline stays until the consoles have reached its version.

**Test.** `OwedRowsTest.aVersionThatConsolesHaveNotReachedKeepsItsBaseline`.

**Cost.** None.
