# A cut-off agent's empty batches passed for its successor's records

**Found by** an independent tester (a model). An agent came back from a cut, after a successor with the same source had died in mid-parcel. Ten rows were never saved.

**Cause.** The first agent had spooled empty batches all along. One covered the successor's span, and its 409 was taken to mean that the parcel was saved.

**Fix.** [Every span is committed before it is sent](../covering-read-time.md#one-owner), so a replaced agent covers nothing.

**Test.** `ParcelWriterTest.aReplacedWritersLastBatchIsNotTakenForItsSuccessorsRows`.
