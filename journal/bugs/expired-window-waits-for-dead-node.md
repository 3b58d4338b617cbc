# After a longer retention, a reader of an expired window waited for a dead node

**Found by** a second independent tester of the operator's tools (a model), who suspected it from the code. It was then shown in virtual time.

**Cause.** A longer retention makes windows that have left every disk count as kept again. A node calls a window lost only on the word of every other console node, so with one down, the reader got neither the window nor 410.

**Fix.** A node remembers how far it has let windows expire. For those it asks every other node once, and the final stage, and waits for nobody who is silent. They are still served if anyone who answers has them.

**Test.** `RetentionTest` in `results`, which failed before.

**Cost.** If only the dead node has such a window, this node refuses it from then until its next restart.

**After a restart.** At first that memory was lost with a restart, and the reader waited again. A test that was expected to fail showed it, and is now in `RetentionTest`.
`ExpiryMark` writes one small file beside a version's results when the retention grows. We had thought of the catalog, but what a node has deleted is its own knowledge, and a file needs no new format between nodes.
A node that is killed between storing the new catalog and writing that file still forgets.
