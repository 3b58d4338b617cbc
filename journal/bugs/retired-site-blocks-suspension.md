# Beside a retired site, the loss of the placer's site could not be suspended

**Found by** an independent tester of the operator's tools (a model), on real processes. `leave_out_after` and `site suspend` both said that the retired site's node might have shown the window at the cut.

**Cause.** A new placer learns how long a node has been silent from its mates. A site that is wholly off has none, so it counted as silent only since the takeover. Nodes at two sites were then in doubt.

**Fix.** The placer notes in the catalog since when a whole site has been silent, once that is 30 s, and takes the note out as soon as it hears one of its nodes. A later placer goes by the note for a node that it has missed and never heard itself.

**Test.** `RetiredSiteTest.aNewPlacerKnowsThatItHasLongBeenSilent`, which failed before.

**Cost.** A new section of the catalog, written only after the upgrade, and two more versions for each long absence of a site.
The note is out of date if the site comes back and goes again with no placer hearing it meanwhile. One placer could miss such a visit before, too.

**The tester's script** was run once after the fix, on real processes, and passed.
