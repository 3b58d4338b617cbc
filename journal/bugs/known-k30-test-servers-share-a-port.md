# CI once refused `LostSiteTest`, because a node exited at its start

**Found by** CI, before 0.3. A node of the console's `LostSiteTest` exited with status 2 while its cluster started. This note was written afterwards, by a reviewer (a model) who had only that report and the history.

**Cause.** The tests asked the system for a free port and closed it again, once for each of a cluster's ports, before any node started. So two nodes could get the same one, or an outgoing connection could take it.
The commit that mends this says that two nodes of one test cluster did get the same port. The reviewer has not seen the failed node's log, so that it was this run is likely, not proved. Nothing in the product was at fault.

**Fix.** 3ff6a767, which is in 0.3. `FreePorts` takes ports below those of outgoing connections, tries TCP and UDP, and locks each against every other test process until its own ends.
`LostSiteTest` gets its ports there, through `RealCluster`.

**Test.** `FreePortsTest.noPortIsGivenOutTwiceThoughNobodyListensOnItYet`. The reviewer ran it once, and it passed. A search of the tests for the old way of finding a port found only a server that keeps the socket that it opens.
The failure was not reproduced, and `LostSiteTest` was not run for this note.

**Cost.** None. A program that is not one of these tests can still take a reserved port.
