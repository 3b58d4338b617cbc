# An agent that restarted during an outage made its own backlog late

**Found by** an independent tester of the clients (a model). A site's only source was cut off for about 17 s, and meanwhile was restarted, or its feed reconnected.
Nearly all rows from after that were late, 118 of 120 in one run, with `missing_sources: 0`.

**Cause.** The end of a run is a `last` batch, which sat in the spool ahead of the next run's batches. After the outage the site got it first, awaited nobody, and closed every window up to the present.

**Fix.** `Backlog` orders the spool. A `last` batch leaves only when all earlier files are settled, and the file after it too. The site then has a later batch, and frees just the gap.
The new run's first batch is spooled before anything is sent.

Waiting for the next run alone would not do. A `last` that is cut in an outage has no next run yet, and a request that has left can arrive at any time, from a frozen node's socket or the kernel's
retries. Waiting for the earlier files keeps it at home. Each attempt asks again once it has connected. A waiting `last` holds no thread, or four of them would block all sending.

**Left.** If the outage begins just as `last` leaves, and that request arrives later, the site rightly stops waiting. The manual says so.

**Test.** The client's `BacklogTest`; all four cases fail with the old client.

**Cost.** A closing writer's last batch waits for the receipts before it, usually none.

**Rerun.** The tester's script lost no row in four outages with a restart, and four with a reconnection.
