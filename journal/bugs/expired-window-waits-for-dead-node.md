# After a longer retention, a reader of an expired window waited for a dead node

**Found by** a second independent tester of the operator's tools (a model), who suspected it from the code. It was then shown in virtual time.

**Cause.** A longer retention makes windows that have left every disk count as kept again. A node calls a window lost only on the word of every other console node, so with one down, the reader got neither the window nor 410.

**Fix.** A node remembers how far it has let windows expire. For those it asks every other node once, and the final stage, and waits for nobody who is silent. They are still served if anyone who answers has them.

**Test.** `RetentionTest` in `results`, which failed before.

**Cost.** If only the dead node has such a window, this node refuses it until its next restart.

**What is left.** The memory is lost with a restart, and the reader then waits until the dead node is back or removed. `OpenBugsTest` in `results` shows that. The cure is to keep the mark in the catalog.
