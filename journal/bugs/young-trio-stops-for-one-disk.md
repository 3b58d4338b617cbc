# One lost disk can stop a young trio (open)

**Found by** an independent reviewer of the tests (a model), in `RandomFaultsTest.churn`: seeds 10592, 10762, 11260, 11326, 11386 and 11462, of under 2,000, stopped with `ingest-history-lost`. It has not been shown on real processes.

**Cause,** from two of the traces. [Our rule for two empty disks](one-site-forgets-its-seal-mark.md) takes a member that died before the trio's first window closed for one that has lost its disk.

**Fix.** None has been tried. A mark on disk that a member was there when the trio began should tell the two apart. By reading, `nodes stop-waiting --force` gets the trio going.

**Test.** Ingest's `OpenBugsTest.oneLostDiskDoesNotStopAYoungTrio` runs those seeds, and is expected to fail.
