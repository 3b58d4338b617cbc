# An exception with no trace on a function's thread ends nodes

**Found by** an independent tester (a model), on real processes, in [our fix for such threads](functions-thread-ends-all-nodes.md).

**Cause.** That fix reads the trace. A frequent exception can lose it, and a thread that runs a method of the JDK has no frame of the function.

**Fix.** None was tried. Marking the node's own threads, and halting only for those, would need no trace.

**Test.** `isolation/traceless-exception-ends-nodes`, which is expected to fail.

**Since 0.7** the script holds: [functions run in processes of their own](../function-processes.md).
