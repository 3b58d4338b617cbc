# After a power loss, the next agent exited over an empty spool file

**Found by** an independent tester of the clients (a model), by reading. A batch's file is renamed before it is synced, and most are deleted before they ever are. So a power loss can leave a name with no bytes.
The next run called that a damaged batch, and exited with 2.

**Cause.** The spool knew only whole files and damaged ones.

**Fix.** A leftover that is empty or all zeros is deleted. Its rows were either saved, or within the half second that a power loss may take.
The file `lock`, which says where the last run ended, is never synced and can be older than the batches. The next run now also goes by their names.

**Not done.** If nothing was waiting, an old `lock` still makes the next run end the old one too early, and a lone source's gap is held for `failover_grace`.
Only a sync before each request would be exact, and that would make rows late on a slow disk.

**Tests.** The two tests `ClientTest.aPowerLoss…`, which failed before. They make the files by hand; no real power loss was tried.

**Cost.** A synced file that a disk fault turns wholly into zeros goes with no message.
