# A query filtered to one region waited for the others when its joins formed a chain

- **Found by** an independent tester of SQL (a model).
- **How it showed.** With `a JOIN b ON b.region = a.region JOIN c ON c.region = b.region WHERE a.region = 'europe'`, the query was 26 windows behind 25 s after Oceania's only probe fell silent.
- **Cause.** A filter was copied across one join's equalities at a time, from the top. What held within a side was unknown above it.
- **Fix.** `TextFacts` gathers, from the streams up, which texts are equal and what they pass. A join gives each side what follows for its sites and regions.
  The tester's other forms are mended too: a `LEFT JOIN` whose `WHERE` names the right side's region is an inner join, and `IS DISTINCT FROM` on a stream's site or region is `<>`.
  The plan that 0.3 made is still worked out, so a script that is applied again changes nothing, and a replacement keeps its tables.
- **Test.** `PlaceFiltersTest` checks the sites read and compares the rows with DuckDB's. The chain failed before the fix.
  The first fix failed its chain of two `LEFT JOIN`s, whose middle column is equal only unless it is null; the facts now hold that too.
- **Cost.** A query that is running keeps its plan, and waits as before until it is replaced with another text. Nothing is learnt from a filter inside the branches of a `UNION`.
- **Result.** The tester's script passes.
