# An agent that was stopped during a replay forgot routes that it never withdrew

**Found by** an independent tester of the clients (a model). After Ctrl-C, the next run withdrew 5 of a session's 10 routes, and the others stayed in the table.

**Cause.** A route left the session's log when its withdrawal was read. `Replay` reads up to 200,000 rows ahead of what it sends.

**Fix.** `Replay` holds each change, and not its rows. The change updates the sessions and makes its rows when it is played.

**Test.** `FeedsTest.aReplayForgetsARouteOnlyOnceItsWithdrawalIsPlayed`.

**Cost.** None.

**Rerun.** The tester's script left no route in the table.
