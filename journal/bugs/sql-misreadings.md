# Small misreadings of names and spellings

- **Found by** an independent tester of SQL (a model).
- **How it showed.** `SELECT n / 10 AS n … ORDER BY n / 10` divided twice. `ORDER BY MAX(n)` over a join took the last table's `n`. `DISTINCT` with a subquery in `ORDER BY` gave duplicates. A `WITH` name in another case was not found, or got a stream's columns. `a ANTI JOIN b` was an inner join, `k // 2` was `k`, `1_000` was 1, and `5. / 2` was 2.
- **Cause.** The binder preferred selected names throughout `ORDER BY`, and added hidden columns before `DISTINCT`. The rest is how Calcite reads the text.
- **Fix.** Within an expression of `ORDER BY` a name is the input's, and the selected one only where standard SQL has no answer. `FromSyntax` respells `WITH` names. The others are refused. `Misreadings` checks only new scripts, since a refusal in the lexer would have made stored definitions unreadable.
- **Test.** Three tests at the top of `HandwrittenQueriesTest`, cases of `RefusalsTest`, and `GeneratedQueriesTest.commasAndNamesMeanWhatTheyDoInDuckDb`.
- **Cost.** A `//` comment after a word on its line must become `--`.
