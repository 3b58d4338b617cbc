# `ORDER BY v.abs() LIMIT` gave the wrong rows

**Found by** an independent tester (a model). It gave -198, -196, -200 for 49, 99, 149.

**Cause.** DuckDB parses `v.abs()` as a call with no argument in the schema `v`. The divider took it for a constant, and sent the sites the `LIMIT` without the order.

**Fix.** No expression with such a call goes to the sites (`Syntax.isDotCall`), and its `SELECT` gets whole rows. Rewriting the call into `abs(v)` would have kept the sums at the sites, but would repeat the binder's rules on names.

**Test.** Three more questions in `RawRowsTest`, which compares with one undivided table, and the script of this name.

**Cost.** Such questions send more rows.
