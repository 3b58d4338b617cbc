# A probe that takes the nodes in turn can still be late beside a dead node

**Found by** an independent tester of recent fixes (a model), on real nodes. A probe that declares no failover time backed off for a random 0 to 1 s after a refused connection, and 4 to 8 of its 35 batches were late.
With no back-off, every batch was late once the dead node's machine had stopped answering too.

**Cause.** [The earlier fix](probe-goes-back-to-failed-node.md) remembers a failed node for as long as the probe's batches keep being 400 ms late. A refused connection costs no time, so after about 4 s of quick turns
the node is forgotten, and nothing can bring it back. The next slow turn gets `grace` alone.

**Attempts.** We tried no code, and weighed two changes.
- Remember a failed node for as long as it is out. Every plain probe that has left it for good, and dies later, would then hold its window for `failover_grace`. That is close to [the fix that was undone](probe-that-changes-node-is-late.md).
- Do so only for a probe that keeps changing between the other nodes. This looks right, but it also takes in probes that hedge, and there was no time to measure their waits.

A probe that declares its failover time doesn't depend on which nodes it has used.

**Test.** `MovingProbesTest.aProbeWhoseTurnsAtADeadNodeBecomeSlowIsNeverLate` is expected to fail.

**Fixed** in 0.5 by [one short rule](../one-short-rule.md), and its test passes.
