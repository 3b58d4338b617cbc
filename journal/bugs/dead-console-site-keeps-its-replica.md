# A dead console site's final replica was not replaced

**Found by** a developer (a model), by reading, while fixing [its neighbour](one-site-left-keeps-one-replica.md). It was then shown in virtual time, and not on real processes.

**How it showed.** With two console sites and one of them dead, every query ran on one final replica for as long as that lasted. Larger clusters kept the dead replica too.

**Cause.** Each such replica was tied to one site, so with all of that site's nodes down, no node could take it.

**Fix.** While a site is lost, its replica may also be at the nearest site that has none. If only one site is left, the final stage has two replicas there, as other stages do. The replica goes back when the site does.
Counting a dead site as a drained one would have been shorter. By reading, it would have cut two console sites' four replicas down to two, and moved sound ones, so we didn't try it.

**Test.** `SiteRemovalTest`, for three shapes of cluster, each of which failed before.

**Cost.** A long restart of a single-node site moves its final replicas away and back.

**What is left.** If two or more sites are left and each has a final replica already, the dead one stays in the catalog.

**Undone once.** 3c1a52ca held this fix and [another](dead-replica-stops-expiry.md), and was reverted when a test of a waiting query stalled. That file has the cause. This fix came back unchanged.
