# After a late resume, a regional table lacked its region's earlier rows

**Found by** review of the fixes for tables, and shown in the simulator. A region's only site was suspended for longer than the retention time and then resumed. Its part of the table started empty, and no window said so.

**Cause.** The version without the region noted the region's last checkpoints, but only for a resume that could replay all input since. Once that input had expired, the files were deleted.
The next version took its rows from its predecessor's own checkpoints, and that had none of the region.

**Fix.** The checkpoints of a region that is left out stay for as long as it is left out, and pass from version to version as `TableOrigin.parked`. The resumed version fills the region's part from them.
What the site saved after that checkpoint has expired and can't be counted, so windows now name the site in `tables_lack_sites`. That list no longer names sites that don't feed a table.

**Test.** `TableCustodyTest.aRegionalTableHasItsRegionsEarlierRowsAfterALateResume`. Its first case was expected to fail until now. The second adds a replacement and a power loss during the suspension.

**Cost.** A retired region's checkpoint stays on two disks until the query is dropped. Parts are parked only once every node is upgraded.

**What remains.** The region also lacks what it saved between that checkpoint and the suspension, as a tester saw: of 402 keys that had been shown, 392 came back. That input has expired, and the windows name the site. Nodes of 0.3 don't know that field.
A table that was young at the suspension is rebuilt without the site, so there is no checkpoint to keep. After a late resume it lacks the site's earlier rows, and its windows say so.
