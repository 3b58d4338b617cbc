# One node's refusal behind a proxy ended a typed sink

**Found by** an independent tester (a model). A cut-off node hadn't heard of a new query.

**Cause.** The request for the columns took one address's refusal for every node's.

**Fix.** Types come [with each window](typed-sink-believes-cut-off-node.md), so the sink no longer asks.

**Test.** `ClientTest.oneNodesRefusalBehindAProxyEndsNeitherAWriterNorAReader` covers the only request that is left.

**Cost.** None.
