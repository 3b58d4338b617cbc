# A node with no byte left answered questions with 503

**Found by** an independent tester (a model), as what remained of `one-full-disk-refuses-questions`.

**How it showed.** Every question at that node failed, though other nodes had the rows and the room.

**Cause.** A question was referred to another node only if its raw rows didn't fit, and the referral itself wrote the answer to a file.

**Fix.** A node refers any question that fails on its disk, or gets a 503 while that has no room, and takes the answer into memory. The referral carries the tenant and its time limit, and the wait counts as that tenant's work.

**Test.** `CoverageTest.aNodeThatCanWriteNothingHasAnotherAnswer`, and `history/one-full-disk-refuses-questions`, which now also fills each disk to its last byte.

**Cost.** The message of a referral has changed.
