# `LAG` of an aggregate read the last key instead

**Found by** the test for [another fault of `LAG`](lag-by-window-start-is-null.md).

**How it showed.** `SELECT n, LAG(COUNT(*)) OVER (ORDER BY n) … GROUP BY n` gave the `n` before. If the types differed, the query failed.

**Cause.** The search for aggregates passed over the function before `OVER`, with its arguments. An aggregate that wasn't found got the index -1, which is the last key's column.

**Fix.** The arguments are searched, and a missing aggregate is refused.

**Test.** `SequenceQueriesTest.aLagOfAnAggregateThatIsUsedNowhereElse`, against DuckDB.

**Cost.** A stored plan stays wrong until its query is replaced.
