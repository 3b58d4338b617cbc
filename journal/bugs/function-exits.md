# A Java function that called `System.exit` ended its nodes, and consoles could then disagree

**Found by** reading the manual's own limits. On three real nodes, one row ended two of them.

**Cause.** Nothing stood between the call and the JVM's shutdown. A dying node noted the window, and the stop trusted that no node had got past it. Otherwise the mend's rerun would have ended the nodes again.
That trust was false for a function that exits on some machines only, as a library may when it lacks a file.

**Fix.** `ExitGuard` refuses the exit, and `FunctionWatch` stops the query. It first held the thread in the JDK's logger, and [now throws](exit-keeps-a-lock.md). A rerun then costs no node, so no exit's window is trusted any more, not even in a note of 0.5.

| Option | Why not |
| --- | --- |
| A security manager | The JDK no longer has one. |
| Throw from the logger | The JDK ignores that, and exits. |
| Rewrite the function's classes as they load | It needs a class loader of our own, which can break libraries, and misses reflection. Not built. |
| Trust a window that two nodes have died in | The third may have passed it. |

**Tests.** `isolation/function-exits` failed before. `MendTest.consolesAgreeAfterAFunctionHasEndedOnlyOneNode` was expected to fail, and passes.

**Cost.** If a console node is silent or has just restarted as a function exits, [the mend skips](exit-beside-restart-skips-windows.md) the windows that it may have given.

**Left.** [`Runtime.halt` and native code](function-halts-or-spins.md) get past the guard.
