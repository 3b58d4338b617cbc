# With two addresses and one node down, a batch that could never be saved was sent for ever

**Found by** an independent tester of this round's fixes (a model), by reading. Expired batches in a spool could take all of a writer's sending threads, and so stop its live rows.

**Cause.** Our [fix for one node's refusal](one-lagging-node-refuses-a-good-batch.md) asks for a majority of the addresses, and of two that is both.

**Fix.** Since this round a 409 or 422 is the trio's word: a node that doesn't know the site's time answers 503. Such a reply, from an upgraded cluster, is final once every other address has been tried.
A node of 0.3 goes by its own clock, so it still needs the majority, as does a 400, which depends on one node's catalog. `probe.py` has the same rule.

**Test.** `theTriosVerdictIsFinalWhileTheOnlyOtherAddressIsDown` in `ClientTest`, which failed before, and in `PythonProbeTest`.

**Cost.** One more header in the replies to JSON batches.
