# Consoles disagreed beside a member that had lost only its datagrams

**Found by** an independent tester (a model), on real processes.

**How it showed.** A query of one trio was replaced or mended meanwhile, and that member gave ten more windows of the old text.

**Cause.** A member that is called down was taken to get no input. But the catalog travels by datagram, and seals by TCP.

**Fix.** Messages between members name the catalog's version in which a query's end last moved, and a member with an older one gives its queries no new seal. That demand is logged ahead of the seals, so it outlasts a restart. See [mends](../mends.md#a-member-that-loses-only-its-datagrams).

**Test.** `DatagramCutTest`, with and without a restart.

**Cost.** One record in the log, and the cut member's consoles go stale. A function that exits the process on only some nodes is still trusted to do so on all.
