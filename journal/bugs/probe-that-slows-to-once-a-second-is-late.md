# A probe that slowed to once a second was late

**Found by** an independent tester (a model), on real processes. With no fault, the site gave up 200 ms before its batch was made.

**Cause.** The next span was guessed from those of the last 10 to 20 s.

**Fix.** A source has a second, unless it declares less. See [closing by contract](../closing-by-contract.md).

**Test.** `ClosingContractTest.aSourceMaySlowToOnceASecondUnlessItHasDeclaredLess`, and [the script](../../checks/regressions/late-rows/probe-that-slows-to-once-a-second-is-late.py).
