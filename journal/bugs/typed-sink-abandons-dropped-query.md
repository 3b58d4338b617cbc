# A typed sink never delivered a dropped query's last windows

**Found by** an independent tester (a model). The sink was behind at the drop, and exited with 404.

**Cause.** It asked the catalog for the columns, which doesn't give a dropped query.

**Fix.** Types come [with each window](typed-sink-believes-cut-off-node.md), so the sink no longer asks.

**Test.** `WindowColumnsTest`, on real nodes, and the typed cases of `SinkTest`.

**Cost.** None.
