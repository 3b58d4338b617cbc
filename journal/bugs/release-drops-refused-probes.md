# While a site refused batches, a release gave up on every live probe

**Found by** an independent tester of this round's fixes (a model). With two full disks, `status` blamed the sources, and `site release` made 517 of an agent's 1,129 rows late.

**Cause.** `Roster.isSending` counted only stored batches, by a clock that ran on while the site refused. A full member also blamed the sources as long as one peer could store, though a receipt takes two.

**Fix.** A source's pause is measured in the time in which the member could have saved its batch, as every other wait is, and a refusal is a sign of life.
Counting refusals alone would not do: a probe that keeps to one member would be released at the other two, and two suffice to close a window.

The last resort for full disks must still drop such sources, so it has a message of its own, and a log line that says who did it. It used to log that an operator had.

The same command stopped at the first member that answered, even one that was merging or fenced off and could tell nobody (a tester's lead). It now goes on until a member says that it is in touch with a peer.

**Tests.** `RoomTest.aReleaseSparesTheProbesThatTheSiteIsRefusing` and `OperationsTest.aReleaseGoesPastAMemberThatCannotTellItsPeers` failed before the fix.
`RoomTest.theLastResortGivesUpOnProbesThatAreStillAsking` guards the last resort.

**Cost.** One new message, sent once the cluster is upgraded. Until then the last resort needs two members that are full or of 0.3. A probe that dies while the site refuses can be released only 5 s after it saves again.

**The script** passes now: no row is late.

The last resort still made live probes' rows late. That was [fixed later](last-resort-makes-live-probes-late.md).
