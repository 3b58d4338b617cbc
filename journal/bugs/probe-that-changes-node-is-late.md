# A probe that declares nothing got late rows if it moved to a member that was frozen

**Found by** an independent tester of clients' histories (a model), on three real nodes. The probe had never used that member, and tried another after 1.5 s.

**Cause.** For a source that declares nothing, the trio asked only the members that it had lately used. That shortcut also caused [two](turn-taking-probes-late-at-two-trios.md)
[other](following-ingest-list-is-late.md) bugs, which we first mended by remembering more. But no memory covers a probe that moves, as after a DNS look-up or behind a balancer.

**Fix.** The shortcut is gone. `grace` is enough only if all three members have read through it, and for a source that declares nothing, the site's other ingest nodes too.
The guarantees lose their exception for a source that goes back to a frozen node.

**Test.** `AvailabilityTest.aSourceThatDeclaresNothingAndMovesToAFrozenMemberIsNotLate` fails without the fix.

**Cost, which is high.** While any ingest node of a site is out, each probe there that declares nothing and falls silent holds results for `failover_grace`, where it used to cost `grace`. The live nodes
can't tell it from one that has moved, so [one of the two promises must break](known-k7-silent-probe.md), and we keep the one about right answers. `aSourceThatDiesLongAfterItsMemberCostsOnlyTheGrace`, which passed before, is now
marked as expected to fail, with its limits unchanged. The agent and the Java client declare a time, and pay nothing.
