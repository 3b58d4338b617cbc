# `table load` dropped a row that resembled the header

**Found by** an independent tester (a model).

**How it showed.** Under `host`, the rows `HOST` and `host.` were missing.

**Cause.** A repeated header was known by its letters alone.

**Fix.** A later line is a header only if some column is not text, so that it can't be a row. Otherwise one that has the header's names is refused, and any other is a row.

**Test.** `CsvTest.aFileThatCouldBeMisreadIsRefused`.

**Cost.** None known.
