# While the file's first node waited for `nodes add`, no command could change anything

**Found by** an independent tester of the operator's tools (a model), following the manual's steps for a swapped machine. `braid nodes add ams-1` failed, with the advice to run `braid nodes add ams-1`.

**Cause.** A change is sent to one node only, since a 503 may leave its outcome open. That was the first node that took a connection, even one with no catalog.

**Fix.** A question goes first, and moves on as questions do. That also passes over a frozen node, and needs nothing new from the nodes.

**Test.** `ConnectionTest.aChangeGoesPastANodeThatHasNoCatalog`, which failed before.

**Cost.** One more request for each change.

**Rerun.** The script holds.
