# A stamped one-off's export line is saved anew when it is posted back

**Found by** two independent testers of ingest (models), from reading, and then shown on three real nodes.
The export had the line twice. The second copy was late, so results were right; in a window that is still open it should count twice, which was not run.

**Cause.** A batch's identity includes where its rows got their time, and the line doesn't say. It is read back as a one-off that came with its own times.
From reading, a relayed source's line fares the same, since what is stored is the relay's whole batch.

**Fix.** A line now [names the batch that it came from](../batch-identity.md).

**Other fixes considered.** The alias of the upgrade from 0.3 could name the stamped form, but a batch has one alias, the line could have been stamped with or without a key,
and no digest leads from a relayed part to its relay's batch. Refusing every line with `one_off` would break copying an export to another cluster.
The line could carry its timing, which would settle the stamped case and not the relayed one.

**Test.** `checks/regressions/saving/export-line-counts-again.py` runs in CI.
