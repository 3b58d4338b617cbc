# An exception on a function's own thread ended nodes

**Found by** an independent tester (a model). Every node that ran the function ended, and again at each restart.

**Cause.** A node halts when any thread dies of an exception, since its own threads must not vanish. No call is under way then, so no query is blamed.

**Fix.** The exception is only logged if the thread's first code outside the JDK comes from `BRAID_CLASSPATH`. We first thought of a mark that threads inherit inside a call, but a thread of the node's own can start there too. Running out of memory or stack on such a thread still ends the node.

**Test.** `isolation/functions-thread-ends-all-nodes`, which failed before, and is in the gate.

**Cost.** None.
