# A replacement emptied a `LATEST` that has no key

**Found by** an independent tester (a model), on real processes.

**How it showed.** A filter was added inside the table, and the replacement got 200. 0.5 had refused it.

**Cause.** [The new refusal](recomputed-column-empties-latest.md) asked whether two keys share a column, and empty keys never do. Nor did the two sides of a join's equality.

**Fix.** Tables also resemble each other if one has no such key and they share a stream, or if they share two streams.

**Test.** `SameLatestTest.norIsATableEmptiedWhoseKeySaysLittleOfItsRows`.

**Cost.** None.
