# Finished jobs hid an outage of every probe during a catch-up

**Found by** an independent tester of recent fixes (a model), on real nodes. The windows were 42 s behind, eight jobs each sent a batch with `last`, and then all seven probes
were cut off for 35 s. All their rows from that time were late. In 0.3, only those of the probe with the backlog were.

**Cause.**
1. A finished source was left out of the tests for an outage only if every running source had covered time up to its end. One with a backlog hasn't, so the jobs counted, and 7 of 15 is not half.
2. With no outage in sight, [an earlier fix](dead-probes-add-up-to-an-outage.md) took the silent probes for dead after 10 s. So they didn't count when the windows reached the outage either.

**Fix.** A finished source is also left out if every running one has sent something over a `grace` after it. And nobody is taken for dead while half of the running sources are silent.

**What failed.** The first tests, with six probes, passed without the fix. The jobs are taken for dead too, at nearly the same moment as the probes, and if two members drop them first, the outage shows just in time.
A sweep over the number of probes and the time since the jobs found cases where they don't.

**Tests.** In `DeadProbesTest`, `jobsThatFinishedWhileTheSiteCatchesUpHideNoOutage` and `probesThatFallSilentTogetherAreNotTakenForDead` failed before. The second also fails with only the first half of the fix.

**Left.** Jobs that finish within a `grace` and a batch of the cut still count, as in 0.3. The probe with the backlog is then late, and all are if the jobs end after their last batches.
The race above sometimes hid that, and no longer does. `jobsThatFinishAsAnOutageBeginsDoNotHideIt` is expected to fail. We didn't try leaving out every finished source,
since a probe that dies just before the others leave would then hold results for `outage_grace`.

**Cost.** If the only running source dies while it sends a backlog, after the others have left, that is now an outage, as it is with no backlog.
