# The Java client couldn't send to a stream with a column name outside ASCII

**Found by** reading, in the audit of [assumptions](../assumptions.md).

**Cause.** The client writes `Braid-Columns` as UTF-8, and the node read a character for each byte. So the columns never matched, and every batch got 400.

**Fix.** The node reads the header as UTF-8, which also serves clients of release 0.3.

**Test.** `BatchesTest.declaredColumnsAreReadAsUtf8AndAMismatchNamesTheRightOnes`.

**Cost.** None. It relies on Java's default encoding being UTF-8, as it is unless `file.encoding` is set.

**Rerun.** An agent sent a row to three real nodes whose stream had the columns `задержка` and `größe`, and it was saved.
