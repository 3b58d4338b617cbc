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

## A restart within 10 s of a death

B dies, and A restarts before a fence stands. To go on, A must merge from C alone. `FenceModel` allows that without `EXCUSED_ONLY_BY_A_FENCE`, and its shortest path is:

| Step | A | B | C |
| --- | --- | --- | --- |
| 1. A and B acknowledge a batch | has it | has it | lacks it |
| 2. A restarts on an old or empty disk, and B is silent | lacks it | has it | lacks it |
| 3. A merges from C alone, and is ready | lacks it | has it | lacks it |

A and C see just the same if step 1 never happened and A's disk is current, so they can't go on in that run either. Only a note on C's disk, that A had stopped talking to B, tells the runs apart, and that is the fence.
Making it sooner would shorten these 10 s, but every ordinary restart would then raise a fence, and expose the trio to the wait above.

## A peer dies while a member refills its disk

A has lost its disk, and has merged the live windows but not yet the history when B dies. A batch that reaches back into that history holds its windows until B is back. To go on, A must confirm it without having merged from B.
`OverlapModel` allows that without `MERGE_BEFORE_CONFIRMING`. Its shortest path, for two overlapping batches X and Y, is:

| Step | A | B | C |
| --- | --- | --- | --- |
| 1. A and B hold both, with no endorsement, and so may settle on X | X, Y | X, Y | neither |
| 2. A restarts on a disk that has only Y, and B is silent | Y | X, Y | neither |
| 3. A and C confirm, endorse and acknowledge Y | Y counts | Y has lost | Y counts |

Again A and C see the same as in a run with no X. The wait ends when B starts, on any disk, or is replaced.

**Tests.** `ModelTest.aFenceIsUnsafeWithout` finds the first two paths, and `overlappingBatchesGoWrongWithout` the third. `FencingTest.liftingAFenceAloneCanLoseAnAcknowledgedBatch` walks it on the real code, through the operator's override.
`FencingTest.twoLiveMembersGoOnWithoutADeadFencerIsExpectedToFail` shows the wait.
