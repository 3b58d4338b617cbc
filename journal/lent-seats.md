# A second death in a trio

## The problem

With 1% of machines down, a trio has two members down for 3 parts in 10,000 of the time. Among 250 sites that is 7% of the time, and global queries wait for every site. A [fence](fencing.md) doubles it, since the site then
waits for the second member even if the first comes back. A spare took a dead member's seat only after ten minutes.

## Options

`benchmarks/repair/SecondDeaths.java` runs the shipped ingest classes in the virtual world, and plays the placer. In each of 150 trials a second member dies while the first is down. Machines stay down for ten minutes on average, and logs are small.

| Option | Trials that stop the site | Seconds stopped, for each trial |
| --- | --- | --- |
| No spare | 149 | 598 |
| No spare, and the trio's epoch in the catalog | 148 | 357 |
| A spare after ten minutes, as it was | 88 | 401 |
| That, and the epoch | 87 | 224 |
| **A node after 60 s**, as from a neighbouring site | 10 | 57 |
| **A spare after 30 s** | 6 | 34 |
| That, and the epoch | 6 | 13 |

The epoch was not built. It is given its best case: the operator's override, applied the moment that the fence is stuck. It can only shorten a stop, since two dead members stop a trio under any rule. It would also make a restart beside a dead member need a quorum of the catalog,
which a site that is cut off lacks. Replacing sooner prevents the stop, so we did that.

## Why a loan

At 30 s every reboot moves a seat. If it stayed moved, the cluster file would be wrong, and probes would get 421 from a node on their lists. So the trio keeps its list: the member forwards batches when it is back, and gets its seat again by the
[same steps](moving-buckets.md) as after a changed list.

The price is a copy of the log for each outage over 30 s, and a moment at each of the two changes in which a lost disk stops the trio. The spare votes once it has the live windows, so a long copy doesn't delay the protection. A restart beside the second dead member still waits until that copy is done.

The table trio keeps its ten minutes. Its members are at three sites, so silence is more often a cut than a death.

## A site with no spare

Most sites have three nodes. By the table, an epoch would leave 148 of their 150 stops, and a borrowed node leaves 10. Trios could already have members at other sites, so the placer now lends the seat to the nearest node of the region. That row was measured with no delay to the borrowed node.

| Danger | Answer |
| --- | --- |
| The guest's own site runs out of disk, or its batches expire early | The log may take half of what its disk and `retention_size` leave. A node is a guest in one trio at most. |
| It runs out of CPU | Its load and a member's must add up to 70% at most. Loads are those of whole machines, so this refused every node of our first real run, which shared one. The dead member's own machine is now exempt. |
| A sender that names no site is refused by a node that serves two | The catalog marks guests, and the gateway passes over them. |
| The seat can't come back until the guest has copied a day's log | The leaver need not be whole, since [the other two copy from each other](heirs.md). |
| A month of raw rows crosses the wide area | The two that stay keep those. |

### Busy neighbours, and the site's own

A review found two gaps by reading, and a tester showed the first. The search for a neighbour left out the site's own nodes, so a site with two trios lent nothing. They now come first.

The rule of 70% refuses two machines that are 36% busy, though the manual sizes sites for 50%. These were weighed on paper.

| Lend a busy node | Why, or why not |
| --- | --- |
| Always, after 60 s | Every long outage of one member would then overload a node of a sound site, to guard against a second death that seldom comes. |
| **Once the trio has stopped for a dead fencer, with no further wait** | Built. A node with room is still preferred. The guest may be overloaded until the fencer returns, which its own trio outvotes. |

That loan comes 30 s after the fencer's death, and [can't come sooner](#a-second-trio). So at half load, a site with no spare still stops if two members stay dead.

## The waits that remain

**The first member is back, and a fencer is dead.** Three nodes can't end this alone. Let A go on with C, and then lose its disk while C dies and B returns. To A and B that looks like the restart of both fencers, which a fence exists to allow. Only a
fourth party can tell the two apart, and then every restart beside a dead member would need it. The wait now takes two deaths within a minute, or a region with no node to lend.

**A restart within 10 s of a death.** [Within one boot](quick-restarts.md) this no longer waits. Otherwise the restarted member can't show that its disk has all that it saved with the dead one. An earlier fence would shorten those 10 s, but every pause of that length would then risk the wait above. That price is not paid
if the member's process is known to be gone, since it must merge from both anyway. So a member whose machine has ended its connection, and which stays silent for a second, is now fenced off at once. That covers crashes, but not power losses, and not members at other sites.
In `scenarios/restart-after-crash.yaml` the fence stood 1.1 s after the kill, and the second member merged from the third alone, on an empty disk, with every answer right. That run missed its deadline: on a machine with three times as much work as cores, the new process took 39 s to get ready.

**Both restart amid overlapping batches.** Each may then have the batch that all three claimed. A batch that lies beyond all that the fencers held when they fenced can't be that one, so a fence that noted its last window would settle most such disputes. It is not built.
Marking batches as they are stored during a fence looks simpler, and is wrong: two disks that are lost in turn would mark an acknowledged one.

## The stuck fence again

These were weighed on paper, for a trio with no node to lend. None was built.

| Let the survivor lift the fence alone | Why not |
| --- | --- |
| After a long silence | Its mate can't tell that from its power loss. So the wait would move to the case in which the fencer is back first, which is no rarer. |
| If it has seen its mate's process end | A process that crashed, on a machine that then lost power, can't tell whether that was seen. Two fencers could then never restart together. |
| If an empty or copied disk gets no word from a mate that was away | A volume's snapshot shows no sign, so one disk that goes back would lose acknowledged batches. Marks would report that, and not prevent it. |
| Once the catalog has noted it | Where the catalog's members are this trio, that has no majority that can vote. Elsewhere a seat is lent already, except in a region with no other node. |

### A second trio

The last row has a catch that a lent seat shared. The catalog binds only a member that hears of it, and a site that is cut off starts without. So a replaced fencer, and its mate on a snapshot from the time of their fence, went on beside the present trio, and gave receipts.
`FencingTest` showed that, with two deaths, a restore, and a cut that parts the site's own nodes. The two see just what they would after a power cut beside a dead member, so both cases must wait, or neither.

| A fence excuses the third only with a confirmed catalog | Outcome |
| --- | --- |
| Always | On paper. A crash and a quick restart would stop a small cluster, whose catalog has then no majority that can testify. |
| **If the two have closed no window for 25 s, and the region has another node** | Built. A fencer's seat is now lent only 30 s after its mate last heard it, so a later window shows that it hasn't been. |

The price is that a site which is cut off, and has a dead member, stays stopped after such an outage until it is back in touch.

We suspected that a forced replacement could still come sooner, or bring a node that the two never knew. `SecondTrioTest` showed both, with receipts from two trios at once. It needs no snapshot: an empty disk takes its mate's fence and catalog.

It also showed a case with no force. A node is added after the fencer has died, the placer lends it the seat, and the fencer's own catalog says that nobody could have it. So members now tell each other whether they know of a spare,
and the placer lends only the seat of one that did. Adding a node to a stuck trio therefore takes `nodes replace --force`.

The forced cases stay, [as a stated limit](../docs/guarantees.md#what-cannot-be-promised). The two see the same in these histories, and the first must go on:

| History | What A, on an empty disk, and B see |
| --- | --- |
| A cluster of three. C is dead and fenced off. The power fails, and A loses its disk. | B's fence and catalog, and nobody else |
| The same, but B is down first. C returns, and an operator adds D and forces it into B's seat. A loses its disk, and B is started beside it behind a cut. | The same |

Holding the fence for 30 s after any replacement would end the early case. But it would also stop a trio whose third member crashes just as a seat moves, which is one fault.

## Results

`scenarios/second-death.yaml` kills two members of a trio 53 s apart, on real processes at 20,000 rows a second. In its one run every window was right and on time, and the worst took 1.1 s.

`second-death-no-spare.yaml` does the same with three nodes a site and 83 s between the deaths. In its one run after the change above, every window was right and on time, and the worst took 1.2 s.

[1,000 simulated nodes](growth.md) stayed on time with ten always down, in runs too short to meet a double death. By the arithmetic, machines that stay down for five minutes then put two deaths into one trio within 30 s about once in six hours. If they stay down for an hour, it is once a month.

## Not done

- A site that is alone in its region, and has no spare, still stops as before.
- No guest has copied a large log over a narrow link.
- A [stand-in](stand-ins.md) for two dead replicas still replays the stage's whole history.
- Nodes of one machine are known only by the host of their addresses. A spare on another machine is preferred, and `check-config` names a trio that shares one needlessly. Nothing refuses it, and twins are not placed by it.
