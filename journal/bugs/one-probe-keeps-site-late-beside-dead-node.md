# Beside a dead node, one odd probe made every window late

**Found by** an independent tester of this round's fixes (a model). With one member dead and one probe whose clock was 4 s slow, 41 of 41 windows took over 4 s. Release 0.3 had none late.

**Cause.** [A fix of ours](probe-that-changes-node-is-late.md) left only `failover_grace` to end the wait for a probe that declares nothing, and one that keeps sending is never silent for that long.

**Fix.** That fix is undone.

**Test.** `AvailabilityTest.aSourceThatDiesLongAfterItsMemberCostsOnlyTheGrace`, which had failed with it.

**Cost.** The older bug is open again.

**Rerun.** The script holds.
