# A swapped machine woke, and held its seat beside its successor

**Found by** two independent testers, of the operator's tools and of the overlay (both models). A frozen machine was swapped as the manual says, and later woke. It gave about 2,300 receipts in a minute, and
windows lacked up to 54 of 99 rows that had been acknowledged as on time. With further pauses, two consoles showed different windows for good.

**Cause.** The overlay answers only at the catalog's address. But the old machine dialled its mates over TCP, where the secret and a node's code were enough. The trio had four voters, and so two majorities with no member in common.

**Fix.** The dialler names each connection over the overlay, and the other end holds back its half of the handshake until it has heard that. The dialler needs no such proof, since it dials the catalog's
address. A change of address ends open handshakes as well as connections.

Both reports proposed never to go back to an earlier life of a peer. That was dropped on paper: lives are random numbers with no order, and a mate forgets them when it restarts.

**Test.** `SiteMessengerTest.aMachineThatWasSwappedNeitherSpeaksNorHearsUnderItsName`.

**Cost.** The connection's protocol is now 2. During an upgrade, a node of 0.3 and a newer one talk over the overlay, at a higher cost in CPU.

The old machine is [told](removed-node-stays-ready.md).

**Rerun** of the case that showed it, once, on real processes: all 5,352 rows with an on-time receipt counted.
