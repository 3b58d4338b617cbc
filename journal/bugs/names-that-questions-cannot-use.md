# Names that the catalog took made questions fail

**Found by** an independent tester (a model). A stream's column `window_time` or `Änderung` failed `SELECT *`, and a query named as a stream failed all questions about both.

**Cause.** The rule that renames clashing columns of results was applied to streams too, and Java folds more letters than DuckDB. The catalog compared a query's name only with other queries'.

**Fix.** `Scans.nameIn` renames by the kind of relation, and `Syntax.folded` folds as DuckDB does. For the catalog, see [query-name-in-another-case-is-a-second-query](query-name-in-another-case-is-a-second-query.md).

**Test.** `CoverageTest.aStreamsColumnsMayHaveAnyName`, and the script of this name.

**Cost.** None.
