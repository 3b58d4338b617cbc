# A comma bound as tightly as `JOIN`

- **Found by** an independent tester of SQL (a model).
- **How it showed.** `FROM x, a RIGHT JOIN b` padded `x` with nulls, and `FROM x, a JOIN b USING (k)` compared `b.k` with `x.k`.
- **Cause.** Calcite's parser reads commas and joins alike from left to right, and `USING` took the first table with the column.
- **Fix.** `FromSyntax` regroups the tree before a `RIGHT` or `FULL JOIN`. Other joins are left as they were, since their rows are the same and their plans should stay so. A `USING` column that one side has twice is refused, unless an earlier `USING` made the two one.
- **Test.** `GeneratedQueriesTest.commasAndNamesMeanWhatTheyDoInDuckDb`, and cases of `RefusalsTest`.
- **Cost.** `FROM x, a JOIN b USING (k)`, with `k` in `x` too, needs parentheses or `ON`.
- **Result.** The tester's script passes.
