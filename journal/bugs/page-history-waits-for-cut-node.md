# The page showed no history while its own node was cut off

**Found by** an independent tester of the clients (a model). The page was live through its second gateway, but every earlier second stayed at "Loading…".

**Cause.** History came only from the first gateway that answered. One that has lost its peers goes on sending statuses, so the load never ended.

**Fix.** A load that gets no window for 3 s, or fails, goes to the next gateway. Once all have been tried the time doubles, up to a minute, since a window may have to be computed again.

**Test.** `PageEvidenceTest.historyComesFromAnotherGatewayIfTheFirstHasLostItsPeers`, which timed out before. The script holds.

**Cost.** None.
