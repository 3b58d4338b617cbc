# Once packed, empty windows no longer named the site that they left out

**Found by.** An independent tester (a model).

**How it showed.** "How many incidents?" gave 0 and named the site, and a quarter of an hour later gave 0 alone.

**Cause.** A window with no rows has no line in Parquet. The catalog made up for that, unless it lagged or the query was a reader.

**Fix.** The file's footer lists those windows. For files of 0.7, the catalog now [knows a reader's absences](left-out-is-false-for-a-reader.md).

**Test.** `WindowNotesTest.aSiteThatWindowsWithNoRowsLeftOutIsNamedHoweverOftenTheyArePacked`.

**Cost.** A new key in the footer, and one more look at the notes when packing.
