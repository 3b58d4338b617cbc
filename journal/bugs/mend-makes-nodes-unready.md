# A mend made all console nodes unready at once

**Found by** an independent tester of this round's fixes (a model), twice, on real processes. Shown in the simulator.

**How it showed.** Just after a mend, `/ready` and new subscriptions to any query got 503, at every console node.

**Cause.** A node was ready only while it knew how far every version had come. That is meant for a node that starts. A version that begins in the past, as after a mend or a suspension, made all of them unready for up to 2 s.

**Fix.** Readiness depends on the versions that the node started with. A subscription to the newest window waits for its own query alone, and so does an alert.

**Test.** `MendTest.everyNodeStaysReadyWhileAMendCatchesUp`, which failed before the fix.

**Cost.** None known.
