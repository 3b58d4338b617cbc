# A guess gave a function an argument that no window had

**Found by** an independent tester (a model), on real processes. The function never returned from the count that lacked one slow probe, and the query gave no more windows.

**Cause.** Stages with Java functions guessed, and a call can't be abandoned.

**Fix.** Such a stage does no early work. After a probe's death its work begins at the seal, as does that of the stages after it.

**Test.** `EarlyWorkTest.aStageThatCallsAJavaFunctionMakesNoGuess`, and [the script](../../checks/regressions/isolation/guess-hangs-a-sound-query.py).
