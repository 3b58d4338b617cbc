# The mend of a query whose function had exited ended every node again

**Found by** an independent tester (a model). It was our regression, from [the first guard](function-exits.md).

**How it showed.** A function's jar called `LogManager.readConfiguration`, and later `System.exit`. The row ended the nodes, the mend ended all three again, and five windows got 410.

**Cause.** Reading a configuration removed the guard from the JDK's logger. The crash note no longer named a window, so the mend ran the old text on the same row.

**Fix.** We first put the guard back after each configuration, which missed `LogManager.reset()`. [It now needs no logger](exit-keeps-a-lock.md).

**Tests.** `isolation/mend-ends-nodes-again` failed before. `ExitGuardTest` resets the logging.

**Cost.** None of its own.
