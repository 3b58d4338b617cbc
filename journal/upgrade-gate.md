# One gate for an upgrade

Many of the fixes after 0.3 add a catalog field or a message. During a node-by-node upgrade an old placer would rewrite the catalog without the new fields, and an old
peer would count a new message as malformed.

The catalog now has a `level`. Each report names the level of its node's release; 0.3 sends none, and ignores the extra bytes. When every node's present report names the
new one, the placer raises the catalog's. All such fixes wait for that one fact, `Catalog.isUpgraded()`. The level also names a window 30 s ahead, for rules that must change
at the same point in the data on every node.

Afterwards an old node must not take part, since it could become the placer. The overlay's protocol version went from 2 to 3 for that alone: a node whose catalog is upgraded
refuses sessions in version 2. First contact is still made in version 2, so a new node with an empty disk gets in.

Options that lost:

- A flag for each fix. There would be a dozen, each with its own mixed state to test.
- Asking each peer for its release. That serves messages, but not catalog fields, which outlive the placer that wrote them.
- Going by a node's last report. A node that is down may be on its way back to 0.3.

The cost: a node that is dead during the upgrade keeps the gate shut until it is removed or returns, and there is no way back to 0.3 once it has opened. `status` names such nodes.
A suspended site that is silent doesn't count, since it may never return.

## 0.5 has no gate

The gate had grown to about twenty conditions in control, ingest and the gateway, each a second behaviour that no fault test ran with real old nodes, and one of them
could count a one-off twice. 0.5 changes seals, batch identity and tables, so the gate would have had to keep all three old mechanisms alive. We chose a full stop:
probes keep their batches and retry, so it costs a minute of delay and no rows.

- The overlay speaks one version, and its negotiation is gone. Both 0.4 and 0.5 name a peer of another version, since the header and its seal are the same.
- The `owner` file's format went from 1 to 2. All earlier releases compare that file whole, so they refuse the directory before they read anything else. Without this they
  could take new records for damage. Their message advises "an empty one", which would lose data, but it quotes the file, so the file's second line says not to. It is rewritten
  in place, because a rename needs room on a disk that may be full.
- A node marks its directory as it starts, so one that was upgraded by mistake can't go back. Marking only once it has met its peers would allow that, but then every
  module would have to promise to write nothing before.
- The version is a constant, not read from the manifest: it is in every detailed report, and a seed must replay alike from classes and from jars.

`checks/released-data/full-stop.py` runs all of this on real processes.
