# A script that created a table and replaced a query to read it ended every placer

**Found by** an independent tester (a model), on real processes.

**How it showed.** The placer exited on a `NullPointerException`, and so did each node that took its place, also after a restart.

**Cause.** The replacement's tables were looked up before the rest of its script had been applied. Any exception in a pass ended the node, and the next placer met the same catalog.

**Fix.** A group of replacements is judged by carrying it out, script first, in a draft that is taken back if it fails. No exception in a pass ends the node. See [placer-faults](../placer-faults.md).

**Test.** `ScriptsTest.aReplacementReadsATableOfItsOwnScript` and `PassesTest`. `placer/poisoned-catalog-opens` has 0.5 make such a catalog, and opens it.

**Cost.** None.
