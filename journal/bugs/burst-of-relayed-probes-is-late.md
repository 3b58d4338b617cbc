# A burst from 4,000 relayed probes made the site give up on the agent

**Found by** an independent tester of the clients (a model), with no fault: over 15,000 of 20,000 rows were late.

**Cause.** Each probe's rows were a request, and the agent's own batch waited for all their receipts. The site heard nothing under the agent's name for longer than its grace.

**Fix.** A cut is one request, as [for two trios](relayed-rows-late-with-two-trios.md).

**Test.** `RelayTest` relays 4,000 probes, and fails if any goes in a request of its own.

**Cost.** A cut holds at most 50,000 probes. Further rows wait for the next.

**Rerun.** The tester's script counted all 20,000 rows.
