# Similar names were taken for one

**Found by** an independent tester (a model).

**How it showed.** The CSV header `rtt_us` filled `rttus` too. Two columns named with lone surrogates gave one JSON key twice.

**Cause.** Headers were matched without punctuation, and such names became `?`.

**Fix.** Columns that differ only in punctuation are matched with it. A query's column with such a name is refused.

**Test.** `CsvTest.aFileLoadsExactly`. `RefusalsTest`.

**Cost.** None known.
