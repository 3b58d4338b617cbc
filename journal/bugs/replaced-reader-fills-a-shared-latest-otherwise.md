# A replaced query filled a shared `LATEST` with other rows than its first reader

**Found by** an independent tester (a model), on real processes.

**How it showed.** Over sliding sums, one counted 5 keys and the other 15.

**Cause.** A table's first changes count earlier input as empty. The replacement computed them with its own query's past.

**Fix.** A version that computes those changes reads no earlier input. If another of its tables needs that input, it gets an older table, and the other readers move there.

**Test.** `SameLatestTest.aReplacementBringsNoEarlierInputToATableThatHasBegun`, and the test after it.

**Cost.** Such a replacement's first windows are `partial`.
