# Two live members wait for a dead fencer

**Not fixed.** No rule within a trio can end this wait, and also let a member restart on any disk beside a dead one.

**Found by** the fence's design, which names it as its price, and shown on real processes by an independent tester (a model). C is dead for 18 s, so A and B fence it off. A dies, and C returns on its own disk. B and C had saved nothing 49 s later.

**Cause.** Only both fencers together can lift a fence.

## The counterexample

To go on, B must let C in without A. `FenceModel` allows that when the rule `LIFT_ONLY_IF_BOTH_ARE_LIFTING` is dropped. This is its shortest path to a broken promise:

| Step | A | B | C |
| --- | --- | --- | --- |
| 1. A and B miss C, copy from each other and prepare | prepared | prepared | out |
| 2. A learns that both have prepared, and falls silent | standing | prepared | out |
| 3. B hears C, and lifts alone | standing | lifted | in |
| 4. B and C acknowledge a batch | standing | has it | has it |
| 5. B loses its disk, and C falls silent | standing | empty | has it |
| 6. A is back, and B takes on its fence | standing | standing | has it |
| 7. B merges from A alone, and is ready | lacks it | lacks it | has it |

One disk was lost. A and B can now seal the batch's window without it, after B and C have sealed it with it.

## Why no other rule helps

Take a second run, in which C stays dead, A is away just as long, and B loses its disk. At step 6, A has the same disk and has had the same messages in both runs, and B has nothing in both. So they must act alike.
In the second run they have promised to go on, and in the first they must not. One of the two promises has to give, or steps 3 and 4 must leave a trace outside B and C.

| Idea | Why not |
| --- | --- |
| A vouches only if it has been in touch with B all along, by a lease | It moves the wait. A site with a dead member would stop at a power cut with one lost disk, and safety would rest on clocks. |
| B records the lifting in the catalog | The catalog's members may be this very trio. Elsewhere, every restart beside a dead member would need the wide-area network. |

The wait ends when A starts, on any disk, or is replaced. `stop-waiting --force` is step 3, taken by an operator who knows that A will not return as it was.

**Tests.** `ModelTest.aFenceIsUnsafeWithout` finds the path. `FencingTest.liftingAFenceAloneCanLoseAnAcknowledgedBatch` walks it on the real code, through the operator's override.
`FencingTest.twoLiveMembersGoOnWithoutADeadFencerIsExpectedToFail` shows the wait.
