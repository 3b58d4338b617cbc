# `braid run` counted one of three one-offs that differed only in a field that is no column

**Found by** an independent tester (a model), on real processes.

**How it showed.** The consoles got 3 lost pings, and the run 1.

**Cause.** A run knew a batch by a digest of its columns. A site knows such a one-off by its whole request.

**Fix.** An exported one-off goes by its `saved_as`, which the files of 0.7 have too. One that is read as it was sent goes by the digest that a node would take. See [the design](../what-an-export-covers.md).

**Test.** `RunOverExportsTest.oneOffsThatDifferOnlyInAnotherFieldEachCountOnce`.

**Cost.** One more entry in a map for each one-off of a run.
