# One slow read got a node's requests for other tables refused

**Found by** an independent tester (a model). While a node read 7 MB over 1 Mbit/s, a read and a `DELETE` of a table with two rows got 503 after 29 s.

**Cause.** [Our fix](jitter-fails-far-table-reads.md) let a read last minutes, and it kept the node's one turn for all that time. We had written that down as a cost.

**Fix.** After 6 s, which was its longest before, a read gives way to any request that waits for it. A one-off question that ends now ends its read too.

We first let the slow read go on beside the others. The small read then failed in three runs of four, at a load of 65 to 175, also once each answer of the trio counted as progress. We did not find why its messages stall beside the fetch.

**Test.** `tables/slow-read-shuts-out-other-tables`, and `TenantNeighboursTest.aReadLastsAsLongAsItsPartsComeAndHoldsUpNoInsertion`. The question's part has none.

**Cost.** A slow read still gets 503 at a node that has other such requests. `aSlowReadOutlastsASmallOne` is expected to fail for that.
