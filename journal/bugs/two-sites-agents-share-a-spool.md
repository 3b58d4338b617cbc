# Two sites' agents could still get one spool

**Found by** a developer (a model), while checking a tester's lead that [an earlier fix](spool-goes-to-another-site.md) had mostly settled. An agent that takes another site's spool saves its unsent rows at the wrong site. Three ways were left, all with one host, source name and first address:

- Two agents that first started together both found the directory free.
- A run without `--site` erased the site's name, and the other site's agent then left its own directory for that one.
- A spool whose site the nodes had told counted as nobody's.

**Fix.** The choice is made under a file lock, and its record is synced. A site's own directory comes first, and a site that the nodes told counts like one that was named.

**Tests.** `FeedsTest.norWhenTwoSitesAgentsFirstStartTogether`, `norAfterARunThatNamedNoSite` and `norWhenTheNodesToldItsSite`, which failed before.

**Cost.** One empty file. A run that names no site still takes the spool of its first address, as the manual promises.
