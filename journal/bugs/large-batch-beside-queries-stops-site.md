# One large batch stopped a site whose queries held two fifths of the heap

**Found by** an independent tester (a model). Every node answered a valid batch with 429, and the site waited five minutes for its source. This came from [the table of shares](../heap-shares.md).

**Cause.** A parse needed its room beside the queries and all assured shares, used or not. Queries never give way, so that room never came.

**Fix.** A parse, an export or a reading of a table may borrow the shares that nobody uses (`Heap.Room.briefLimitBytes`).

I first let one parse through whenever the other buffers held little. The script passed, but `full-heap.py` then ran two nodes out of memory.

That left [two faults](queries-shut-out-large-batch.md), and loans have replaced it.

**Test.** `LargeParsesTest.unusedSharesShutNoLargeBatchOut…`, written with the fix. The script failed before.

**Cost.** If every buffer claims its share during such a task, their sum passes the line. **`full-heap.py` held before this change, and lost one node in its one run after it,** at 256 MiB. Before the table of shares it lost all three. I kept the change, since the stop took only plain use, and 0.5 did not have it.
