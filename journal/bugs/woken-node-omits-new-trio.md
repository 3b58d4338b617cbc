# A woken node answered without a new trio's rows

**Found by** an independent tester (a model). It gave 32 for 60.

**Cause.** As in [cut-off-node-omits-gained-stream](cut-off-node-omits-gained-stream.md).

**Fix.** The same. Also, a request lists the site's trios that are being asked, and a member that knows of another refuses it.

**Test.** `QuorumReadTest`, and the script of this name.

**Cost.** The same.
