# The agent exited with 0 when another spool's rows were late

**Found by** an independent tester (a model), in our fix for [spools that were left behind](named-site-leaves-a-spool-behind.md).

**Cause.** `EarlierRuns` kept its own count, of saved rows only.

**Fix.** Its receipts go to the run's `SendProgress`, so late and rejected rows are named and give exit 1. Batches that stay in the other spool are logged and change no status, since they may be another agent's.

**Test.** The script of this name, which failed before.

**Cost.** None.
