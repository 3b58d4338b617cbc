# After a short cut, an abandoned `DROP` dropped a table that was made later

**Found by** an independent tester (a model), on real processes.

**How it showed.** The table went when the cut healed, once with an acknowledged row.

**Cause.** The forwarder's first try was delivered at the heal, and the placer took any sender's catalog of the last 5 s.

**Fix.** It takes no change from a node that has missed a table's creation or drop. It also passes over the first three tries from one that has missed a query's new version. A client that still waits gets another try.

**Test.** `AbandonedDropTest`.

**Cost.** A change that crosses such another one takes a second longer. A [general rule](short-cut-drops-new-stream.md) has since replaced this one.
