# An empty entry in a hop dropped a whole traceroute

**Found by** an independent tester (a model). A file gave 6 of 18 packets. The results were hand-made, after the probes' source.

**Cause.** The agent took `{}` for a packet that it couldn't read.

**Fix.** It stands for no packet, and gives no row.

**Test.** `FeedsTest.aTracerouteGivesARowForEachPacketThatWasSent`.
