# The loss of a site that no query read stopped results everywhere

**Found by** an independent tester who checked recorded histories (a model), on real processes of 0.3.

**How it showed.** Three regions ingest, and a fourth between them has only consoles. With that hub down, `region_health` gave no window at any site for 79 s, and no repair began.

**Cause.** Three rules met. Each region's stage had one twin at home and one at the hub. A final replica may not read a twin at its own site, so each final needed the hub for
its own region's frame. And a silent region counts as a cut, whose replicas are left in place because they may still serve their side.

**Fix.** That last reason holds only for a query that has input beyond the cut. For any other, `MovePlanner` now repairs the replicas there as it would those of a dead node.
So does it for a version that has ended and whose successor leaves the silent sites out. We chose this over working out which finals are starved: it is simpler, and
gives regional feeds their second replica back too. Nodes beyond a cut still don't count as lost for anything else, and a repair is called off if they return first.

**Test.** `HubTest` kills a hub and requires every console to be on time 15 s later. It hung before the fix.

**Cost.** A cut now starts moves for the queries that it doesn't hold up. Placement still may put a twin of every region at one site, so that site's loss holds windows until the repair.
