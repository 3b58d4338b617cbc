# A cut-off node denied the rows of a site that had gained a stream

**Found by** an independent tester (a model). It answered 0 for 10.

**Cause.** The list of sites came from the node's own catalog, which counted as current for good once the node had started.

**Fix.** A question over raw rows first asks most of the catalog's members (`QuorumRead`). If they can't be reached, it is answered only if it names its sites, and all of those are known to have the stream. See [answers](../answers.md).

**Test.** `QuorumReadTest`, `CoverageTest.aNodeThatMayNotKnowEverySite…`, and the script of this name.

**Cost.** A round trip to the nearest majority for each such question, and two new messages. Without a majority it takes 4 s more, and `site <> …` no longer does: it needs `site IN (…)`.
