# A stalled node of a retired trio made a sound probe late

- **Found by:** An independent tester (a model).
- **How it showed:** A probe still used such a node, which was paused. It was given up on after 508 ms, because every ingest node was thought sound.
- **Cause:** The gateway and the trio had different ideas of which nodes take batches. A node with no seat also gave no testimony.
- **Fix:** `Trio.inUse` is the one list for both. `SeatlessWitness` speaks for a node with no seat.
- **Test:** `MembershipTest.aSourceThatStillUsesARetiredTriosNodeIsNotLateWhenThatFreezes`.
- **Cost:** Until a retired trio's nodes are removed, one that is off or hears no source gives a dead probe the long wait, as any ingest node does.
