# One lost disk can stop a young trio

**Found by** an independent reviewer of the tests (a model), in `RandomFaultsTest.churn`: seeds 10592, 10762, 11260, 11326, 11386 and 11462, of under 2,000, stopped with `ingest-history-lost`. It has not been shown on real processes.

**Cause,** from two of the traces. [Our rule for two empty disks](one-site-forgets-its-seal-mark.md) takes a member that died before the trio's first window closed for one that has lost its disk.

**Fix.** A disk now has a mark, which says that it lacks nothing ([`Refill`](backfill-lost-during-refill.md)). Three members that find each other unused each write it, and none goes on until all three have it on disk.
Without that wait a member could still die between its greeting and its sync. A disk with the mark is not blank.

I first thought of noting when a disk was made, but a trio may begin long after its first window, and clocks can be wrong.

**Test.** `LostDisksTest.oneLostDiskDoesNotStopAYoungTrio` cuts a member's power at 48 moments of the trio's start. It replaces a test of the six seeds, since the new message gives each seed another run.

**Cost.** One more sync when a trio begins. Members tell each other their marks only once all nodes are upgraded, so a trio that is added during the upgrade from 0.3 is judged by the old rule until then.
