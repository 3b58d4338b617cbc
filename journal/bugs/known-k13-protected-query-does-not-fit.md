# A protected query whose site stage doesn't fit waits for good (open), and paused slices stayed on full nodes

**Found by** our own runs in the simulator, with tiny heaps.

**The site stage.** A burst of 3 s, in which one trio's groups take over half of a node's heap, stalls a protected query even after the load has gone. The stage is tried again every 5 s, and is paused again at the same window.
Restarting the nodes with a larger heap gets it through with every window right.

**Why it is not fixed.** One fix was built and failed, and we have no proof that none exists. Two were only weighed:

- Letting a lone protected stage take more of the heap only moves the threshold, and risks the node's ingest.
- Computing the window's batches in several parts doesn't help by itself. The frame is canonical, so its groups must be merged and sorted as a whole.

**The attempt.** We expected an external sort to work, and [built it](../../experiments/packed-groups.patch). `GroupNode` packs its groups into sorted runs once they take a sixteenth of the heap, and merges those as it writes the frame.
We ran bursts of seven sizes, each twice the last, with one seed. These were the most rows in a batch with which the query got through, with every window right:

| Heap | As it is | Packed |
| --- | --- | --- |
| 600 KiB | 500 | 500 |
| 2,400 KiB | 1,000 | 2,000 |

So it moves the threshold by a factor of two at best, on these tiny heaps, and the test's burst of 4,000 still stalls. Beyond that the site stage was paused again, and in two runs so were later stages.
The packed runs and the frame are still in the heap, and a frame is unpacked whole to divide it among slices. A cure would keep groups and frames on disk in every stage. We left the patch out, since it adds a second way to compute every aggregate.

One real form of this is fixed. A stage that read one column of a wide batch [asked for the room of all](../heap-shares.md#loans), and stayed paused on a busy heap of 256 MiB.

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
