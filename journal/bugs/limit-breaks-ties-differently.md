# A `LIMIT` over an ordered view broke ties by its own columns

**Found by** an independent tester of senders and SQL (a model), who was trying to break [the fix that made it follow the view's order](limit-ignores-inner-order.md).
With `worst AS SELECT k, v FROM m ORDER BY c DESC` and ties in `c`, `SELECT k, v FROM worst LIMIT 1` gave the view's first row, and `SELECT v, k FROM worst LIMIT 1` gave another.

**Cause.** The outer `SELECT` took over only the view's written keys. Ties go by each column in turn, and those were then the outer list's.

**Fix.** The view's remaining columns follow as keys, whether or not they are selected. Only that unreleased meaning of `LIMIT` changes.

**Test.** `HandwrittenQueriesTest.aLimitBreaksTiesAsWhatItReadsDoes` failed before, with the least rows by the outer list.

**Cost.** Such a query carries all of the view's columns up to its `LIMIT`, and they count toward a result's size as the keys of an `ORDER BY` do.
