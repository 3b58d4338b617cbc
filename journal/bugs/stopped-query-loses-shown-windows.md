# A power loss just after a query's stop lost a window that had been shown

**Found by** an independent tester of the core (a model), as a lead from reading, and shown in the simulator.

**Cause.** A stopped version's replicas went after 5 s, and console nodes sync a complete version only every 10 s. With the replicas gone, nothing could compute the window again.

**Fix.** The replicas stay until two console nodes, or the only one, have synced all that was given. They go after 30 s in any case, since a full disk never syncs.

**Test.** `SiteRepairTest.aStoppedQuerysWindowsAreOnDiskBeforeItsReplicasGo`. With six console nodes it passed without the fix. With one it failed.

**Cost.** Those replicas stay a few seconds longer.
