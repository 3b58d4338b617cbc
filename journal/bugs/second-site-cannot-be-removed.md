# The drain of a site's last node never ended

**Found by** a second independent tester of the operator's tools (a model), on real processes, in a cluster of two sites. The tester suspected the same where the site is one of exactly two with consoles, and that held.

**Cause.** Placement counted a site whose every node was being drained. Twins had to stand at two sites, and each console site had to have a final replica, so no move was found. But a site goes only with its last node.

**Fix.** Placement now does without such a site: for twins, for final replicas and for their standbys. Two drained sites that ingest still count, because a third site that reads them both may not finish a window alone, and would starve.

A drain can be called off, and the twins must then part again. That move was a repair, and a repair is given up as soon as the replica that it replaces is sound, which this one always was. By reading, it could never have ended. It is now a move for a gain.

**Test.** `SiteRemovalTest`, for seven shapes of cluster, of which five failed before, and for the drain that is called off.

**Cost.** From the drain on, both twins may be at one site.

**A lead that didn't hold.** With two of five catalog members dead and one node free, both lose their seats and the free node gets one. `MembersTest` now shows it.

**The tester's script** was run once after the fix, on real processes, and passed.
