# A slow start of its JVM failed a sound function

**Found by** two tests, on a machine with four times as much work as cores. A function that returns at once "did not return within 5 s". A `DELETE` that used it would have got 422, and a query would have started a second JVM.

**Cause.** The call's 5 s began as its process was forked, so they included the start of a JVM that runs at a low priority.

**Fix.** The process says when it has started, and may take a minute for that. The call's time begins then. No user's code runs before.

**Test.** `FunctionProcessesTest.aProcessThatIsSlowToStartCostsTheCallNoneOfItsTime` failed without it.
