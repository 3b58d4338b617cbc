# The loss of a site that no query read stopped results everywhere

**Found by** an independent tester who checked recorded histories (a model), on real processes of 0.3.

**How it showed.** Three regions ingest, and a fourth between them has only consoles. With that hub down, `region_health` gave no window at any site for 79 s, and no repair began.

**Cause.** Three rules met. Each region's stage had one twin at home and one at the hub. A final replica may not read a twin at its own site, so each final needed the hub for
its own region's frame. And a silent region counts as a cut, whose replicas are left in place because they may still serve their side.

**Fix, first half.** That last reason holds only for a query that has input beyond the cut. For any other, `MovePlanner` now repairs the replicas there as it would those of a dead node.
So does it for a version that has ended and whose successor leaves the silent sites out. We chose this over working out which finals are starved: it is simpler, and
gives regional feeds their second replica back too. Nodes beyond a cut still don't count as lost for anything else, and a repair is called off if they return first.

That alone was not enough. The hub is also where the placer tends to be, and in the simulator the takeover and the repair together took between 15 and 18 s.

**Second half.** `NodeChooser` avoids a pair of sites for a producer if the loss of a site that the query doesn't read would then starve every final replica.
The repair remains for several silent sites, and for placements from before.

**Test.** `HubTest` kills a hub of one node or of two. No console may lag at any second, and the hub's stages must have moved 25 s later. With two nodes it hung before the fix.

**Cost.** A cut now starts moves for the queries that it doesn't hold up. One region's twin may run at a site that is less central than the hub.

**The tester's script** was run once after the fix, on real processes, and passed.
