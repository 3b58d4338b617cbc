# A cluster with a retention of over ten years could not restore its own backup

**Found by** an independent tester of the operator's tools (a model), as a lead.

**Cause.** The cluster file takes any retention, the API at most ten years, and a restore used the API's check.

**Fix.** A restore takes ten years for anything longer. Refusing such a cluster file would have kept an upgraded node from starting.

**Test.** `OperationsTest.aBackupRestoresWhateverRetentionItsClusterFileGave`, which failed before.

**Cost.** None.
