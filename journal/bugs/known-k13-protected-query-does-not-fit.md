# A protected query whose site stage doesn't fit waits for good (open), and paused slices stayed on full nodes

**Found by** our own runs in the simulator, with tiny heaps.

**The site stage.** A burst of 3 s, in which one trio's groups take over half of a node's heap, stalls a protected query even after the load has gone. The stage is tried again every 5 s, and is paused again at the same window.
Restarting the nodes with a larger heap gets it through with every window right.

**Why it is not fixed.** We tried no fix in code, and have no proof that none exists. These are the ways that we weighed:

- Letting a lone protected stage take more of the heap only moves the threshold, and risks the node's ingest.
- Computing the window's batches in several parts doesn't help by itself. The frame is canonical, so its groups must be merged and sorted as a whole.
- What would work is an external sort: `GroupNode` packs its groups into sorted dense runs when it is short of room, and merges them as it writes the frame. Rows that are sorted or joined need the same. We had no time to build and test that.

**Crowded slices.** We ran an unprotected query on nine nodes with 8 MiB heaps at three loads, for 105 s each. No node got two slices, so that form did not show.
A kindred one did, at the two higher loads: at the most slices allowed, both replicas of a slice stayed paused while another node held no slice at all. We did not check whether that node had room.
A pause that lasts becomes a stop.

**Its cause.** The placer's only answer to a pause for memory was a split. A paused replica also weighed nothing in its search for better places.

**Its fix.** `Rehousing` moves such a replica to a node with heap to spare, once no split will help, and waits twice as long after each try. It took three attempts:

- The first move never ended. A joiner learns where to start from its twins or its consumers, and had neither. So it now serves at once if all the twins are paused for memory.
- The second filled nodes to 40% of their heaps, going by what the replica had held when it was paused. That paused the sound slices there.
  The size of the other slices now counts too, and a node that holds anything is filled to 30% only.

Replicas of queries under ten minutes old are not moved. [Those of checkpointed tables](paused-table-never-moves.md) came later.

**Tests.** `OverloadTest.aProtectedQueryGetsPastABurstThatItsSiteStageHasNoRoomFor` is expected to fail, and the test beside it shows the way out. `aSliceThatIsPausedOnBothItsNodesMovesToOneWithRoom` fails without the move.
