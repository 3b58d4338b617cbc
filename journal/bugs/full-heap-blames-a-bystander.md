# A full heap could stop a query that was idle

**Found by** an independent tester of the core (a model), who suspected from the code that even a tiny query could be blamed.

**Cause.** That much was wrong: a query had to hold over an eighth of the heap. But one that did was blamed whatever had filled the rest, though it was within its budget and doing nothing.

**Fix.** It must also be at work as the heap runs out, since only then can it hold more than its meter says.

Nobody is blamed if what the node [has counted](../heap-shares.md) fills two thirds of the heap by itself.

**Test.** `CrashNoteTest`, whose idle case failed before. It was not shown on real nodes.

**What is left.** Blame is still a guess. A large query that happens to be at work can be stopped, and so can the least important caller of a Java function, whose memory nothing measures.
The JVM can neither end a thread nor say whose its objects are, so only a process for each function would cure that, at the price of a call between processes for each row.
