# A column that was added later was empty in raw history

**Found by** the developers. It was a known issue of 0.5: a query that started in raw history got nulls from one member and values from another, and could stop.

**Cause.** The files had only the columns of their time, while the log keeps every field.

**Fix.** New files have one more column, with the fields that were not columns. Files of 0.5 still give null.

**Test.** `CoverageTest.anAddedColumnHasItsEarlierValues…`, and the script.

**Cost.** A second layout of raw files, with `-v1-` in their names.
