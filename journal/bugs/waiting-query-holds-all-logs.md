# The feed of a retired region kept every site's log from expiring

**Found by** an independent tester of the operator's tools (a model), on real processes of 0.3.

**How it showed.** A region's only site was suspended and switched off. With a retention of 60 s, another site had expired nothing three minutes later. The feed could not be dropped.

**Cause.** Input is kept from the oldest window that any version needs, and a feed whose sites are all suspended waited for ever.

**Fix.** `RegionalFeeds` drops such a feed once it is half the retention time behind. It doesn't do so at once, since a suspended region may only be cut off, with consoles that read its feed.
The feed starts again when the region counts again.

**Test.** `HandoverTest.theFeedOfARetiredRegionHoldsNoInput`, which failed before the fix.

**Cost.** The feed has a gap if its region does return.

**The tester's script** was run once after the fix, on real processes, and passed. The other site expired its batches after 61 s. That also takes the fix of [dropped-query-never-ends](dropped-query-never-ends.md).
