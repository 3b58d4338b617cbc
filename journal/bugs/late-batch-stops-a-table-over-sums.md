# One late batch stops a table over sums

**Found by** an independent tester (a model).

A query kept each customer's newest sum in a `LATEST`, by a text key. One late batch, whose customers all had no sum in that second, stopped it with an index out of bounds.

**Cause.** `LatestNode.storeSummed` divides late sums into those of closed seconds and the rest, and stores both parts. An empty part had text columns with no room, and the dictionary reads the first value before it looks at the count. The tests' keys were all numbers.

**Fix.** The dictionary looks at the count first, which covers every table of keys. 0.7 has the bug too.

**Test.** `LateRowsTest.lateSumsMayAllBeOfNewKeysThatAreTexts`.
