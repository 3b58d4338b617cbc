# With one of two sites dead, stages kept one replica

**Found by** a third independent tester of the operator's tools (a model), who saw it once on real processes: for over 40 s, though the living site had three nodes and the query didn't read the dead one.

**Cause.** Twins had to be at different sites whenever the catalog had two, dead or not. It is the cause of [the drain that never ended](second-site-cannot-be-removed.md), met another way.

**Fix.** Twins may share the only site whose nodes are not all dead, drained or cut off, unless a final replica there would not be allowed to read them. They part when another site is back.

The test still failed then, since the dead node had been the placer and had no mate to report it. Its successor gave it the full 5 s of silence anew. It now counts the 3 s for which the members have missed it, once it has word of every other node.
The first try lacked that condition. With the placer's whole region cut off, that one node was then judged before the rest, and `PlacerTest` saw a needless move.

**Test.** `SiteRemovalTest`, which wants two replicas of everything within 15 s, and at two sites again after the return.

**Cost.** A long restart of a two-site cluster's single-node site moves its replicas away and back.

**What is left.** If both sites have consoles, each has one final replica, and the dead site's is not made up for.
