# Senders followed a receipt to another site's node, which took the rows for its own

**Found by** an independent tester of ingest (a model). A site had two trios, and one had a member at another site. Each agent that picked that member from a receipt's `ingest` had all its rows saved at the other site, and exited with 0.

**Cause.** The list had addresses and no site, and a batch that names no site belongs to the node that it reaches.

**Fix.** The list has another site's nodes only if the request named its site. That is in the node, so it protects the senders of earlier releases too.

**Test.** `IngestTargetTest`, which fails without the filter.

**Cost.** Such a sender uses two members of its trio. If only one is at its site, it stays with the nodes that forward.

**Rerun.** In the tester's script, all rows were saved at their own site.
