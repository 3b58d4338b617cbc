# A suspension gave a checkpointed table rows from before it began

**Found by** an independent tester of replicas (a model), as a lead from reading, and shown in the simulator.

**How it showed.** A replacement added a `LATEST` over an aggregate to a query that had an older table. It began empty. After another site's suspension it had 124 keys, though nothing had been sent.

**Cause.** A young table is rebuilt from its input. That began at the oldest of all the version's tables, including those that the trios keep and that need no rebuilding.

**Fix.** It begins at the oldest of those that are rebuilt.

**Test.** `TableIdentityTest.aTableThatWasAddedLaterGainsNoEarlierRowsWhenItIsRebuilt`, which failed before the fix.

**Cost.** None known.

**Left as it is.** A version has one first window of input. So a replacement that replays input for a checkpointed table also has that input in its history and its new tables.
Those are the query's true results over the input since `input_from_window`, and no later change adds to them. The manual said "no history", and now says this.
