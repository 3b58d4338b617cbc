# A restore replaced the cluster's table with an old text from the backup's history

**Found by** an independent tester of the operator's tools (a model). The cluster file, the new cluster and the backup's newest text all said Borealis. After the restore the table said Aurora.

**Cause.** The restore took out the texts that the cluster had, and appended the rest, which were the superseded ones.

**Fix, test and cost** are those of [the restore of queries](restore-changes-queries.md): what a restore adds goes before the cluster's own definitions. See
`DefinitionsTest.aRestoreLeavesTheClustersOwnDefinitionStanding`, and the drawn histories beside it.

**Rerun.** The script holds.
