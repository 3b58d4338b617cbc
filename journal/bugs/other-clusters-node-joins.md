# A node on another cluster's data joined the trio and fed the queries

**Found by** an independent tester of the operator's tools (a model). A cluster was formed anew from the same file and secret, and one machine then started on its disk from the earlier
cluster. Within two seconds queries stopped at all consoles, and the old cluster's batches were copied to the other members for good.

**Cause.** Only control messages named the cluster. Ingest, replicas and results knew a peer by its name and the secret, and a query by its number.

**Fix.** The overlay's challenge carries the cluster's id, as padding that 0.3 skips, and the other end refuses a session with another cluster. TCP connections are admitted over the overlay, so they
need no check of their own. A node with no catalog may pair with anyone. So ids that the handshake lacked follow in a note, and a session ends, with its connection, when they turn out to differ.

Dropped on paper: an id in the keys would lock out empty disks, and one in every datagram would change the size of chunks. Ending all sessions when a node first gets a catalog would lose messages at every formation.

**Test.** `IdentityTest.aNodeOnAnotherClustersDiskTakesNoPartInItsTrio`. Without the fix, the stranger's ingest turned ready. No test covers the note.

**Cost.** Nine bytes in a challenge, and a new kind of chunk in protocol 3.

**Left.** A node of 0.3 names no cluster, so this holds once all are upgraded. A node with an empty disk takes the first catalog that it hears of, which may be the stranger's.

**Rerun** of the case that showed it, once, on real processes: the other two nodes' queries and batches were untouched.
