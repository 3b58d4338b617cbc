# A console that looked at large results of many queries ended its node

**Found by** an independent tester of the fix for [large results](large-results-end-consoles.md) (a model), on real processes. With results of 13 MB and a heap of 384 MiB, the node ran out of memory at about the 11th query.

**Cause.** A query's `EventEncoder` remembered the last window that it had sent, to reuse its header. That kept the rows too, outside every budget, for as long as the query lived.

**Fix.** It remembers the window's number.

**Test.** `EventEncoderTest.keepsNoRowsOfTheLastWindow`, which failed before.

**Cost.** None.
