# A member's old disk came back, and all three members dropped acknowledged batches

**Found by** an independent tester of ingest (a model). One member alone stored a batch X, started on an empty directory, and later got its first
disk back. Meanwhile an overlapping batch Y had got its receipt. 11 of 20 such Ys left the export at all three members, and X took their place.

**Cause.** A batch that all three held with no rival got its receipt with no endorsement, because no member would take a rival later. But a disk
that was away can bring back an earlier one. Nothing then named either batch, and the lower digest won. The model had missed it: its faulty disk
kept a part of its *present* state, once.

**Fix.** Every receipt but a one-off's rests on an endorsement on two disks, one of which is sound. The wait of 16 ms for the third copy is gone.
This reverses a choice in [overlapping-batches.md](../overlapping-batches.md).

The report proposed that a member claim the batch that it held first. That was dropped on paper: two members judge, and if one had X first and the
other Y, either may be the one with the old disk.

**Tests.** `OverlapTest.anAcknowledgedBatchBeatsARivalOnADiskThatComesBack`. In `OverlapModel`, one member may now find any part of all that it
has ever written, at any number of restarts. The model holds, and fails with the three-copies rule put back. It also showed that safety no longer
needs a member to refuse a rival of what it holds, so that is no longer among the rules that the test drops in turn.
A reviewer noticed that the model still assumed that rule. It no longer does: a member may take any batch at any time, even before its merge, and the model holds.

**Cost.** A round trip and a sync more for each receipt, and a small record for each pass that gives receipts. A member with no room for
that record can no longer answer a resend, or export unsealed windows. Receipts that members of 0.3 gave have no endorsement, and stay exposed
until a seal names their batch.

With 300 probes at one site that send every 125 ms, receipts had a p99 of 57 ms, against 65 ms with 0.3, and the nodes took 0.72 cores against 0.77. That is one run of 30 s each, on four cores of a busy
machine, so it shows only that the cost is within the noise there. A disk with slow syncs will show it.

**Rerun** of the case that showed it, once, on real processes: every acknowledged batch is still there.

**Rerun.** A later tester (a model) showed the same loss on 0.3 with no disk touched, by giving a replaced member its seat back (`replaced-member-ousts-acknowledged`). That script passes too.
