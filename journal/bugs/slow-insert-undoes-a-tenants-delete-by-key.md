# A slow `INSERT` undid a tenant's `DELETE` by key

**Found by** an independent tester (a model), on real processes.

**How it showed.** With no fault, a row came back after its deletion. The `INSERT` had queued for a second at a far node.

**Cause.** If the tenant's column is not in the key, such a `DELETE` leaves only a trace. So it had [the race](known-n19-insert-outlives-a-delete-by-a-condition.md) of one by a condition.

**Fix.** The same: every `DELETE` of a tenant saves an intent.

**Test.** The script.

**Cost.** As there.
