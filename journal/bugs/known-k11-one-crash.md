# In a small cluster, one crash held windows until a repair

**Found by** reading the manual's limits, and then shown on real processes by an independent tester who checked recorded histories (a model).

**How it showed.** Three sites of three nodes, all with consoles. The second node that the script killed held a window for 3.6 s in one run and 4.2 s in the other.
In virtual time it was much wider than the manual said. Every cluster of three to five sites with consoles at one or two of them had such nodes, often in its first placement,
and windows waited for 5 to 10 s.

**Cause.** A final replica [may not read](../suspension.md) a producer at its own site, so it depends on the one node of that producer's twin. A node that all the final replicas
depend on, or run on, is a single point of failure. Placement only had habits against that: keep producers off the nodes of finals and of each other. They gave way without a trace when

- a site had no free node, as after any death, and nothing moved back when the node returned;
- a shared job was placed before the final stages of its members, and filled every node of their sites.

**Options.** The first three were weighed on paper.

| Option | Verdict |
| --- | --- |
| Let a starved final read its own site's twin | It can't tell a dead sender from its own site being cut off, which is the case that the rule is for. |
| A stand-in for the silent sender | It takes 1.7 s at best, and there is none for a table or at a site of one node. |
| A third replica of each such producer | It would also cover two crashes, for half as much again of a small cluster's stages, all the time. |
| **Count the single points of failure, and place by that first** | Chosen. No message and no rule of reading changes, so suspension is as safe as it was. |

**Fix.** `WeakPoints` counts the replicas that stand on such nodes. The count outranks delay and load in every choice: first placement, repair, split and improvement. If the usual
candidates leave a weak point, more nodes of each site are tried. A repair may have no choice, so the same plan also moves other replicas of the query until the count is zero or no
single move lowers it. A node that three finals depend on counts too, since consoles ask a fourth only after 2.5 s.

**Test.** `OneCrashTest` kills each node in turn and starts it again, for 1 to 5 sites with consoles at one, two or all, and for sites of two nodes and of one. It has a shared job, a history and a
checkpointed table. Before the fix, 10 of the 17 shapes that we tried with two or three nodes a site had late windows; after it, none.

**Cost.** A death may start more moves than its repairs. Where sites have one or two nodes, twins may stand further from their input than they did.

**What is left.** The search is local, and is not proved to reach zero. A move that needs a table's checkpoint leaves the weak point until it ends. Two crashes at once, in
different stages, can still starve both final replicas of a cluster that has only two.

**The tester's script** was run once after the fix, on real processes, and passed. Through the crash of each of nine nodes, the slowest window took 792 ms.
