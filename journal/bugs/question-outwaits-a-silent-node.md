# `braid sql` waited for ever if its node froze during a question

**Found by** an independent tester (a model), on real processes. It still waited after 330 s, beside two sound nodes.

**Cause.** A request's timeout ends with the headers. Only downloads had a watchdog.

**Fix.** Every reply's body is read through `WatchedBody`. After 15 s of silence a read goes on to the next node, and a change says that its outcome is open. An export may be silent for five minutes, and no longer has a limit on its whole length.

**Test.** `ConnectionTest.orPastOneThatFallsSilentWithinItsReply`, which timed out before, and the script of this name.

**Cost.** A question whose link stalls for 15 s is asked again.
