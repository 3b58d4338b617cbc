# Long computed texts ran nodes out of memory

**Found by** an independent tester of the limits (a model), with an analyst's token: 20 aggregates over texts of 62,500 characters, made from one letter.

**Cause.** Each expression keeps a vector for a whole chunk of rows. One text is bounded, but a chunk of them took 62 MB, and no meter saw it.

**Fix.** An `Evaluator` charges the texts in its vectors to the runner's meter as it makes them, and lets go of a vector's old texts first. Such a stage is paused like any other that doesn't fit.

**Test.** `LargeStateTest.aMeterSeesComputedTextsBeforeAChunkOfThemIsDoneAndUntilTheyAreGone`, which failed before. The script holds, with no death in 110 s.

**Cost.** One more pass over each vector of computed texts; we did not time it. A character counts as two bytes, and a text that a `CASE` gives to many rows counts for each.
