# A function could answer while its process was ending

**Found by** `FunctionProcessesTest`, once, on a saturated machine.

**Cause.** On a signal, a function's process kills the programs that it has started, and then halts. A call that was waiting for one of them saw it end, returned, and its result could be sent before the halt. That result is not what the function gives.

**Fix.** The process notes that it is ending before it kills anything, and sends nothing after that. The test's case is a race, which I did not make fail again.
