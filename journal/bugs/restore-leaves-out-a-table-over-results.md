# A restore left out a reader whose input joins a table

**Found by.** An independent tester (a model).

**How it showed.** A query joined a table with a primary key, and another had a `LATEST` over its results. A restore into a new cluster refused the second, which worked when it was sent again.

**Cause.** A restored query begins only once its tables are filled, which can be a moment ahead. A new `LATEST` always began in the present, so it asked for results from before its input's first.

**Fix.** A new table begins no sooner than the results that its query reads.

**Test.** `ReadersMeaningTest.aRestoreBringsBackAReaderWhoseInputWaitsForATablesRows`.

**Cost.** None.
