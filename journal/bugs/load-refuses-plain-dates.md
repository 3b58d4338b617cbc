# No option read a date without a time

**Found by** an independent tester (a model).

**How it showed.** `2027-01-05` was refused, with `--time-pattern` too.

**Cause.** Every form needed a time of day.

**Fix.** A date with no part of a time is its midnight.

**Test.** `CsvTest.aFileLoadsExactly`.

**Cost.** None known.
