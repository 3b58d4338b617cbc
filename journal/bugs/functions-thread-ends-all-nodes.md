# An exception on a function's own thread ends nodes (open)

**Found by** an independent tester (a model). `isolation/functions-thread-ends-all-nodes` is expected to fail.

**Cause.** A node halts when any thread dies of an exception, since its own threads must not vanish. No call is under way then, so no query is blamed.

**Not yet tried.** Threads that start inside a call could inherit a mark, and then end alone. The risk is a thread of the node's own that happens to start there, whose death would go unnoticed.
