# The agent skipped lines with a further field and no `ts`

**Found by** an independent tester (a model). A node saves the same row.

**Cause.** It took any unknown field for a misspelt `ts`.

**Fix.** It shares the node's rule, in `UnknownFields`: only a value that could be a time is suspect.

**Test.** `AgentTest.aLineWithNoTimeMayHaveAFurtherFieldUnlessThatCouldBeItsTime`.

**Cost.** None.
