# Three kills of one node stopped a sound query everywhere

**Found by** an independent tester of the limits (a model), in the [fix for crashing functions](java-function-hangs-or-crashes.md), which had named this as its cost.

**Cause.** A kill during a call leaves the same trace as a crash, and one node's count was enough to stop a query.

**Fix.** That node now only pauses the function's callers, for five minutes, and their twins go on. The placer stops a query once two nodes say so, as they soon do of a real crash.
The pause is reported as a kind that 0.3 knows, so an old placer just sees a pause.

**Ways not taken.** Comparing the calls' arguments would miss a function that crashes on all of them. Clearing the count whenever the query gets on would let a broken library on one machine crash it for ever.
For that machine's sake, a fourth death in the function, within five minutes of the pause's end, does stop the callers.

**Tests.** `CrashingFunctionTest` in `simulator`. The script holds.

**Cost.** For five minutes the callers have one replica fewer. Kills can still stop a sound query, if they all fall inside its function: three each at two nodes, or that fourth one.
