# One slow read got a node's requests for other tables refused

**Found by** an independent tester (a model). While a node read 7 MB over 1 Mbit/s, a read and a `DELETE` of a table with two rows got 503 after 29 s.

**Cause.** [Our fix](jitter-fails-far-table-reads.md) let a read last minutes, and it kept the node's one turn for all that time. We had written that down as a cost.

**Fix.** A read gives up its turn after 6 s, which was its longest before, and goes on. A fourth such read gets 503. A one-off question that ends now ends its read too.

**Test.** `tables/slow-read-shuts-out-other-tables`, and `TenantNeighboursTest.aReadLastsAsLongAsItsPartsComeAndHoldsUpNoInsertion`. The question's part has none.

**Cost.** A node may hold the frames of four tables at once.
