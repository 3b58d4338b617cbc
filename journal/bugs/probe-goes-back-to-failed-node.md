# A probe that takes the nodes in turn got late rows seconds after one had failed

**Found by** a sweep in virtual time, written to follow up two of a tester's leads. It drew one or two trios, upgraded or not, 6 to 35 probes of mixed habits, and one fault of one node.
Of about 960 seeds with a crash, a pause or a cut between nodes, 53 had late rows. They had three causes, and one more habit that is left.

**1. The failed node was forgotten.** A probe that declares nothing gets `failover_grace` only if it has lately used the failed node. Nobody sees it go back there, so once it had caught up,
its next turn got `grace` alone. Now a batch that comes 400 ms later than usual renews all the nodes that the source has lately used. A probe that moves away for good is held up once, and is forgotten as before.
That keeps clear of [the fix that was undone](probe-that-changes-node-is-late.md), which made every plain probe wait.

**2. An isolated member denied its refusals.** It misses its peers' copies, so the batch that it refused or held seemed to lie beyond a gap, and was not noted. Back in touch, it testified that it had dropped nothing,
while the probe was still waiting to try again. Now any time in which a member could save nothing counts as a dropped request. We first noted only refusals, which missed a request that was held.

**3. A receipt stalled after a cut.** A peer that is just back confirms a copy before it has stopped passing for silent. The endorsement was then sent to nobody, and the batch got 503 after 2.5 s.
Now it goes to every peer whose last status said that it stores.

**Tests.** `MovingProbesTest` has one for each, and each failed before. That of the second passed until its other probes took turns too: a member that hears few of them sees an outage, which hid the bug.
With the fixes, 1,500 seeds of the sweep had no late row, once its declaring probes had enough batches in flight to keep up.

**Cost.** A probe that declares nothing, is often 400 ms late, and dies while one of its former nodes is out, holds its window for `failover_grace`. So does one that dies as its member is isolated.

**Left.** A probe with one batch in flight that offers each to the failed node first, and waits longer than the batch spans, loses ground until it is given up on, whatever it declares.
Waiting for it would hold all results further and further behind, for as long as the node is out. We tried no code. `aProbeThatLosesGroundByGoingBackToAFrozenNodeIsNeverLate` is expected to fail.
The agent and the Java client move away from a failed node.

## The two leads

- **A late row for a declaring probe at a half-upgraded site with two trios,** seen once, where two members were of 0.3. The sweep's new nodes gave none before the upgrade gate, for a probe that could keep up.
  Two members of 0.3 close a window by themselves, and have [a bug of that shape](turn-taking-probes-late-at-two-trios.md), so we put it down to them. We didn't repeat it with real ones.
- **A late row when only a member's HTTP port was blocked.** That repeats, in 179 of 400 seeds. The nodes see nothing, so it is the fault on a source's own path that the guarantees except.
  We tried taking it for a dropped request when two steady sources have left a member and no request has come since. That left 157 seeds, none of them for a declaring probe, so we didn't keep it.
