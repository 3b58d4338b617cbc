# An initialiser that runs out of room in a DELETE ends its node

**Found by** an independent tester (a model), on real processes, in [our fix for initialisers](failed-initialiser-ends-all-nodes.md).

**Cause.** `UserMethod` passes on a lack of heap or stack, so that the query is stopped. A `DELETE` has no query, and nothing catches it.

**Fix.** None was tried. The `DELETE` should be refused.

**Test.** `isolation/full-initialiser-ends-a-deletes-node`, which is expected to fail.

**Since 0.7** the script holds: [functions run in processes of their own](../function-processes.md).
