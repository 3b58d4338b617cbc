# Stopping a whole pipeline kept its routes

**Found by** an independent tester (a model). After Ctrl-C, 7 of 8 runs' routes outlived the next start.

**Cause.** The feed died of the same signal, and the pipe's end reached the agent before its shutdown hook ran. The agent deleted its mark, as after a recording.

**Fix.** RIS Live's routes are [withdrawn at its pipe's end](piped-feed-keeps-routes-at-its-end.md), so the order no longer matters. After bgpdump's pipe, the mark is deleted last: once the batches are saved and a further second has brought no signal.

**Test.** `AgentProcessTest.aSignalJustAfterThePipesEndCountsAsAStop`.

**Cost.** An agent on bgpdump's pipe exits a second later. If it is stopped while it waits for its last receipts, the next run withdraws its routes.
