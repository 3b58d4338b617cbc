# A full batch failed every export of its span once its stream had gained a column

**Found by** an independent tester of this round's fixes (a model), as a lead from reading. It has been shown only in a test of the parser.

**Cause.** `braid export` and `braid run` read each line with today's columns, under the limit of 5,000,000 values that keeps a small request from expanding. A batch near that limit is over it after an `ADD COLUMN`.

**Fix.** A line from a file may also have a value for every four of its bytes. An export spells out every value, so its lines always pass, and a short line still can't expand. The limit for requests is unchanged.

**Test.** `BatchParserTest.aFullBatchIsReadFromItsExportLineAfterItsStreamHasGainedAColumn`, which failed with "at most 49504 rows".

**Cost.** None.
