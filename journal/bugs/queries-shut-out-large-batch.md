# Queries shut a large batch out, and a full heap of 256 MiB still ended a node

**Found by** our own runs, after [the first fix](large-batch-beside-queries-stops-site.md). Both were our regressions.

**How they showed.** Beside queries of 120 MiB, a batch of 16 MB got 429 from every node at every try. `checks/large-batches/full-heap.py` lost a node to `OutOfMemoryError`.

**Cause.** Queries never gave way to a parse. A parse took far more than it counted for, and a share that it had borrowed could be given out again.

**Fix.** [Loans](../heap-shares.md#loans).

**Tests.** `isolation/queries-shut-out-large-batch` and `full-heap.py` failed before, the second in one run of two. The new cases of `HeapTest`, `LargeParsesTest` and `MemoryBudgetTest` were written with the fix.

**Cost.** On a full heap, a large batch pauses queries, protected ones too. In the script they were past it 5 to 21 s after it was sent.
At 256 MiB, 12 MiB more are assured, which snapshots and replies can't have. Exports get 503 sooner beside large queries.
