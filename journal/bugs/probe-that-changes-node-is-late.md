# A probe that declares nothing got late rows if it moved to a member that was frozen

**Found by** an independent tester of clients' histories (a model), on three real nodes. The probe had never used that member, and tried another after 1.5 s.

**Cause.** For a source that declares nothing, the trio asked only the members that it had lately used. That shortcut also caused [two](turn-taking-probes-late-at-two-trios.md)
[other](following-ingest-list-is-late.md) bugs, which we first mended by remembering more. But no memory covers a probe that moves, as after a DNS look-up or behind a balancer.

**The attempt.** We took the shortcut out, so that `grace` needed all three members, and for such a source the site's other ingest nodes too. The probe's rows then counted.
But while any ingest node was out, each probe that declared nothing and fell silent held results for 10 s, against the interface's table, and `aSourceThatDiesLongAfterItsMemberCostsOnlyTheGrace` failed. We first kept the fix and marked that test as expected to fail.

Within half an hour another tester (a model) showed worse (`one-probe-keeps-site-late-beside-dead-node`). Beside one dead node, a single probe with a slow clock, or one that sends every 6 s, made 28 to 41 of 41 windows late at an idle site, for as long as the node was away.

**Why it was undone.** The live nodes can't tell a probe that has died from one that has moved to the silent node, so [one of two promises must break](known-k7-silent-probe.md). The interface chooses: only a source that *lately relied* on the failed node gets `failover_grace`.
The old bug needs a probe that moves onto a frozen node, costs that probe a second or two of rows, and says so in its receipt. The new one made every console late through one ordinary fault.

**Test.** `AvailabilityTest.aSourceThatDeclaresNothingAndMovesToAFrozenMemberIsNotLate`, expected to fail. The other test passes again, unchanged.

A probe avoids it with `Braid-Failover-Ms`. The agent and the Java client declare a time, and pay nothing.

**Fixed** in 0.5 by [one short rule](../one-short-rule.md), and its test passes.
