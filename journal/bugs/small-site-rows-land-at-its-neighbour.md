# At a small site, senders put rows at the neighbouring site, and some at both

**Found by** an independent tester of the clients (a model). A site of one node had two of a neighbour's nodes in its trio, and senders got all three addresses, as the manual said.
Of 1,200 rows, 756 counted at the neighbour, and 18 twice.

**Cause.** A node took a batch that named no site for its own site's, and a sender picks a node at random.

**Fix.** Until it knows its site, a sender lists its addresses in `Braid-Nodes`. A node saves the batch only if one site fits, and otherwise answers 421. It names the site, and the
sender uses that from then on. The Java client and `probe.py` both do so, and `probe.py` takes `BRAID_SITE`.

The first proposal was for senders to ask `/ready` at every node and refuse a mix. That fails while the small site's own node is down, since the two that answer agree on the wrong site. It
would also have put the logic in every client, and refused a setup that can simply work.

**Left.** One address, such as a proxy's before such a trio, shows nothing. Refusing there would stop the neighbour's own senders, so the manual says to name the site. Nodes of 0.3 ignore the header.

**Tests.** `SendersTest`, `SiteNameTest` and `PythonProbeTest`, which fail without the fix.

**Cost.** A sender is refused, and must name its site, if its addresses are not those in the cluster file and each of its nodes also serves another site.

**Rerun.** In the tester's script, all six senders had their 200 rows counted at the small site, once.
