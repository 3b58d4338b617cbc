# A function's `System.exit` kept its locks, and stopped sound queries

**Found by** an independent tester (a model). It was our regression, from [the first guard](function-exits.md).

**How it showed.** A `synchronized` function exited. A protected query that called another method of that class stood still for a minute, and was then stopped.

**Cause.** The guard sat in the JDK's logger of exits, which can't throw, so it held the thread for good. `LogManager.reset()` also removed it.

**Fix.** `ExitGuard` is a Java agent, which puts one check at the start of `Runtime.exit`. On any thread but the node's main one, the call throws. The query stops even if its function catches that.
The logger, and the crash note for an exit, are gone.

| Option | Verdict |
| --- | --- |
| Undo the guard | One row would again end two or three members of a trio. |
| Let the exit go on if the thread holds a lock | The same, for those functions. Not built. |
| Refuse a class that names `System.exit` | Many sound libraries have a `main` that does. Not built. |
| Rewrite functions' classes in a loader of our own | It misses reflection. A library that asks the system's loader for a file would get none, and might give null with no error. Not built. |
| **Rewrite `Runtime.exit` itself** | Chosen. Functions load as they always did. |
| Guard `Runtime.halt` too | A node halts when its heap is full, so that check could allocate nothing. A halt counts as [a crash](function-halts-or-spins.md), as before. Not built. |

The JVM at first refused its ahead-of-time cache, since an agent adds a module. Every node now has that module.
An independent tester (a model) then found that such a node did not start if Braid's path had a `=`, where the JVM ends an agent's name. The launcher then passes the jar as an open file. We checked that by one run from such a folder, and it has no test.

**Tests.** `isolation/exit-keeps-a-lock` failed for the tester, but held in both our runs of the old guard. It now also looks for a thread that has the lock, and so failed before. `ExitGuardTest` and the new case of `FunctionWatchTest` were written with the fix. `isolation/function-exits` now also exits on a thread of the function's own.

**Cost.** Only nodes with `BRAID_CLASSPATH` load the agent. In one run on a busy machine, that added 0.06 s to a start.
