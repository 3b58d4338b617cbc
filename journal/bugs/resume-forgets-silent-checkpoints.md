# A resume lost a region's rows for good if the nodes with its checkpoint were down just then

**Found by** an independent tester of repairs (a model), by reading. In the simulator, a table by region had 106 of its 230 keys after the resume, though both nodes came back on their own disks. The windows did name the site in `tables_lack_sites`.

**Cause.** A checkpoint that no running node confirmed was taken for lost, and the next version no longer named it. The holders are often in the region that is coming back, so they may well start last.

**Fix.** A site stays left out while a checkpoint that its return needs has no confirmed holder, and some holder is silent (`CheckpointHolders.awaitedFor`). That also covers the checkpoints from which an early resume replays.
The query goes on meanwhile, and other changes of it do too. `status` shows `resume-waits`. A time limit would have brought the loss back, so there is none.

**Test.** `SiteRepairTest.aResumeWaitsForTheSilentHoldersOfItsRegionsRows`, which failed before.

**Cost.** If all holders are gone for good, the site rejoins that query only once they are started on empty disks, or removed.
