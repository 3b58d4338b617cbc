# Logs that were restored in place passed for current

**Found by** an independent tester (a model). After `cp -a backup/. data` at two members, ten acknowledged batches were gone with no warning.

**Cause.** A copy was known by its files' creation times, which an overwrite keeps.

**Fix.** While two members go on alone, each keeps [an empty file whose name says how long its log is](../copied-logs.md#a-backup-that-is-written-into-the-logs-own-files). A shorter log counts as an old disk.

**Test.** `RestoredFilesTest.twoBackupsFromAfterTheThirdLeft…`, `CopyModel`, and the script.

**Cost.** About five renames a second for each shard, while a member is away. A copy that is made of such a running node may report a vanished file. A backup from a run's last 250 ms can still pass.
