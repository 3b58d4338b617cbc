# Replacing the first address in `--to` abandoned the agent's spool

**Found by** an independent tester of the clients (a model), by reading. The manual tells an operator to point the probes at a node's successor. Unsent batches and the sessions' routes were then left behind, with no message.

**Cause.** The spool's directory was named by the first address, to keep clusters apart.

**Fix.** A run whose own directory doesn't exist takes that of an earlier run of the same stream and source that had an address in common with it, and [named the same site](spool-goes-to-another-site.md). Where a site isn't named, the agent says which spool it has passed over.

**Test.** `FeedsTest.aSpoolIsFoundAgainWhenTheFirstAddressIsReplaced`, which failed with the old rule.

**Cost.** One small file. 
