# Probes were late while a node kept them waiting for TLS handshakes

**Found by** an independent tester (a model), on real processes. One node of three died, and its 200 probes connected to the others. Those took up to 2.3 s to answer, and gave up on 129 of them after 1 s.

**Cause.** Handshakes queue for one thread. The read-through time knew of connections that had yet to be accepted, but not of that queue, so leases ran.

**Fix.** It lags by the longest time for which a connection has waited there. A handshake has two steps, and their waits add up. The lag lasts for 500 ms after a step, since the connection is then in no queue, and its request has yet to come. Without that, the clock would leap forward just as the last probes were about to send.
A client that stalls its own handshake adds nothing.

**Test.** [The script](../../checks/regressions/late-rows/tls-handshakes-make-probes-late.py). `HandshakesTest` has the arithmetic, but no Java test fills the real queue.

**Cost.** A probe that dies during such a rush holds its window longer, by the queue.
