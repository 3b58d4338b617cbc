# A cluster's first script could ask for regional feeds that never ran

**Found by** an independent tester of the operator's tools (a model), as a lead. A query over a checkpointed table with `regional_feeds = 'always'` formed a cluster and ran with no feeds and no warning. The API refuses the same text.

**Fix.** The cluster file's scripts get the same check, in `check-config` and when a cluster forms.

**Test.** `InitCommandTest.aClustersFirstScriptCannotAskForFeedsThatCouldNeverRun`, which failed before.

**Cost.** None.
