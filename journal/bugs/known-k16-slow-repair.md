# A dead replica was not replaced within 15 s

**Found by** the project's own audits on real machines: 15.5 to 17.7 s beside a stalled trio, 16.2 s with a dead placer, 17.2 s in a split, and no end while a site was cut off. The promise had been reworded twice, and no check timed it.

**The check.** `RepairTimeTest` runs whole members on five sites in virtual time. It kills a node beside each of those troubles, and wants every stage that the node ran to have two replicas that serve and have caught up.
With nothing else wrong that takes about 8 s, of which 5.5 go on noticing the death. It found five causes.

| Seen | Cause | Fix |
| --- | --- | --- |
| New final replicas had not started after a minute | A joiner asked its three nearest twins where to start. Those were dead or joiners themselves, and no consumer reads a joiner. | A joiner asks every twin. |
| The same, with the only twin beyond a cut | A twin that is cut off still counted as one to compare with. | It counts as gone, so the joiner serves, and consumers say where it starts. |
| 18.5 s beside a stalled trio | A joiner and a twin that were level had no frame in common, and the placer waited 10 s for one that couldn't come. | When the twins lack input, it waits 3 s. Digests that they do share are still compared. |
| A repair began only after 34 s, beside a site that was cut off | The site's three nodes and the dead one counted as many failures together, so repairs took turns, behind ones that were waiting for the site. | Repairs take turns only if some running node stalls. |
| No end while a site that feeds the stage was cut off | The history is beyond the cut, and a twin that lacks input can give no snapshot. | The joiner takes the dead replica's place after 3 s, and replays when the site is back. |

The last is a replacement only in the sense that a restarted replica is one: it is in place and asks for its input, but has no state until the heal. Its twin gives nothing meanwhile either. It is then not compared with its twin
before it serves, though consumers compare the two. Giving it state would take a snapshot of a window that is half fed, which the engine can't make.

**The placer's death** costs most if it comes just before the repair would have begun: 14.9 s, with nothing charged for the replay. A new placer waited 2 s for reports. It now acts once it has word of every node, which makes it 13.9 s.
The first try did so after a pause too, and failed `PacingTest`'s pause of every machine. A placer that dies at the same moment as the replica makes it 8.9 s. Splits, at 9 s, needed no change.

**Cost.** After several failures, more replicas replay at once than before, up to two on a node.

**What is left.** A checkpointed table's dead replica stays while a site that feeds it is cut off. Its joiner can't reach the front, and the dead node would delete its checkpoints on hearing that it was replaced, which would leave one copy. That test is expected to fail.
Virtual time charges nothing for a snapshot or a replay, so a state that takes over 7 s to copy will still miss 15 s. The 44 s that were once seen on 159 nodes were not measured again.
