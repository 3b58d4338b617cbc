# One large change while the placer's disk was full blocked every later change

**Found by** an independent tester of the overlay (a model). A query of 54 kB got 503, and then so did a revocation and the shorter retention that is the cure for a full disk.

**Cause.** The member kept in memory a vote that it had failed to write. Every later promise was written with that value, and failed too. It still told the others that it could vote, so nobody took over.

**Fix.** When a write fails and no later one is queued, the member goes back to the last vote that anyone can have counted on, and keeps its promise. That is the last one written *or merged*:
the disk's state alone would forget what a merge had learnt. It then doesn't vote for 12 s, so another member becomes the placer. The tester guessed that a hung sync would do the same harm, and our test showed it; a member
now doesn't vote while a write is 5 s overdue.

**Tests.** `StuckChangeTest.aPlacerWhoseDiskIsFullStepsDown` and `soDoesOneWhoseDiskHangs`.

**Cost.** If most members' disks are full, a change that is too large for them holds up the others for 12 s.

**Rerun.** The script that showed it passes on real processes.
