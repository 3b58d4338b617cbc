# Consoles got another tenant's `more_rows`

**Found by.** An independent tester (a model).

**How it showed.** A tenant with 3 rows was told of 500 more, which were another's. In the other order, a cut result looked whole.

**Cause.** `EventEncoder` reused an event's head for the same window number, but the head differs for each tenant.

**Fix.** The cache's key is all of the window but its rows, and the head is made from that key alone.

**Test.** `EventEncoderTest.eachTenantsPartOfAWindowHasItsOwnCountOfFurtherRows`.

**Cost.** One small object and its comparison for each event.
