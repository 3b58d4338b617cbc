# One probe died as the others ended, and its window waited 5 minutes

**Found by** an independent tester (a model), on real processes. Five of six sources had covered the window.

**Cause.** A finished source counted only if it had outlasted the silent one by half a span, so that one was one of one.

**Fix.** A source that has covered the window which the silent ones lack is one of that window's sources. See [closing by contract](../closing-by-contract.md).

**Test.** `ClosingContractTest.sourcesThatDieAsTheOthersEndAreNoOutage`, and [the script](../../checks/regressions/late-rows/known-n73-probe-dies-as-others-end.py).
