# An error in a function's static initialiser ended nodes

**Found by** an independent tester (a model). A `ServiceConfigurationError` ended all three nodes, again after each restart. A `System.exit` there, in a `DELETE`, ended its node.

**Cause.** `Method.invoke` throws an initialiser's `Error` unwrapped, and `UserMethod` caught only a `LinkageError`.

**Fix.** It catches every error but a full heap or stack, which the worker handles. The query stops, or the statement is refused.

**Tests.** `isolation/failed-initialiser-ends-all-nodes` failed for the tester. `FunctionWatchTest.anErrorOfAClassesInitialiser…` was written with the fix.

**Cost.** None.
