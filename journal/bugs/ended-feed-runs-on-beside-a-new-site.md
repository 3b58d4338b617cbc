# A new site opened beside a feed that had only been ended outside a cut

**Found by** an independent tester (a model), by reading the code.

**How it showed.** In the simulator, a suspended site was cut off for over half the retention time. A new site opened in its region, while its consoles went on with a feed that lacked that site.

**Cause.** Only open versions [kept a new site shut](new-site-splits-a-cut-off-feed.md), and the placer ends such a feed by itself.

**Fix.** That feed stays in the catalog, and keeps the site shut, for as long as its consoles may be reading it. It holds no input.

**Test.** `RetiredSiteTest.soItDoesOnceTheRestHaveEndedThatFeed`.

**Cost.** [The wait](retired-region-keeps-new-site-shut.md) no longer ends by itself after 12 hours. `site add` names the command that ends it.
