# A site that was down while all other nodes moved never rejoined, and let revoked tokens in

**Found by** an independent tester of the operator's tools (a model). The site's nodes were ready, gave no windows, and accepted a token that had been revoked. No link was cut, and no restart helped.

**Cause.** A node takes its peers' addresses from its stored catalog. The cluster called it, but it answered to the old addresses, so it could never fetch the newer catalog.

**Fix.** An [inquiry](removed-node-stays-ready.md) already has its sender's address. It now also has the version of the catalog that lists the sender there. A node with an older version takes that address until it has fetched the catalog.
Falling back on the cluster file's addresses would have been simpler, but a file may be older than the catalog, and would then lead to a machine that was swapped.

**Left.** If every node that the site knows has been *removed* meanwhile, it still can't rejoin, and must start on empty disks. Nor can all nodes of a cluster move at once, since no catalog then lists the new addresses.

**Test.** `IdentityTest.nodesThatWereDownWhileAllOthersMovedFindThemAgain`, which failed before.

**Cost.** About ten bytes in an inquiry.

**Rerun.** The script holds.
