# A Java function that never returned used up the workers, and one that crashed the JVM did so at every start

**Found by** reading the manual's own limits. A test of `RunQueue` showed the first half: on one core, two such calls let no other query run again.

**Cause.** A task kept its place in the scheduler until it ended, and nothing watched a call. The note that blames a query was written by the dying process, which a crash or `Runtime.halt` never gets to do.

**Fix.**

- A task keeps its core only while it gives signs of life, which long work does every few milliseconds. After 3 s without one, others run as if it weren't there.
- `FunctionWatch` stops the query once a single call has lasted 60 of the host's beats. Beats are counted and not timed, so a paused process blames nobody.
  The thread is interrupted. Whatever the call then returns is thrown away, since the function's exception would otherwise become a null in a result.
- `CallMarks` writes to a file, before each run of calls, which versions are inside a function. A version that was there at three deaths in a row is stopped at the next start.

**Why three.** `kill -9` leaves the same file as a crash, and must not stop a sound query. The JVM's own error file would tell the two apart, but `Runtime.halt` and a native `exit` leave none.
Asking for the same window twice fails too, since a restarted site stage begins with the newest window.

**Tests.** `RunQueueTest` (it failed before), `FunctionWatchTest` and `CallMarksTest`. The script runs both faults on three real nodes, and holds in two runs. In the first, a bystander lagged by 1 s at most, the three hanging queries stopped after a minute, and the crashing one after three deaths of each node.
It was written after the fix, and not run without it.

**Cost.** Two small writes for each chunk of rows that calls a function. A call may no longer take over a minute. A function that crashes still ends each node that runs it up to three times.
A sound query is stopped if its node is killed inside its function three times in a row, each within ten minutes of the start.
Java can't end a thread, so a call that ignores the interrupt keeps its thread, its memory and any CPU that it burns until the node is restarted.

Testers then broke that rule [both](crashing-function-in-several-queries.md) [ways](kills-stop-a-sound-query.md), and it was changed.

**A bug in the fix.** To give its signs of life, a thread now remembered its whole task, and went on doing so while idle, with all that the task referred to. A heap dump from `LimitsTest` showed 50 MB held that way.
`SchedulerTest.anIdleThreadKeepsNothingOfItsLastTask` covers it.
