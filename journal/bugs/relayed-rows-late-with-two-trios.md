# At a site with two trios, a quarter of a relayed probe's rows were late

**Found by** an independent tester of the clients (a model), with no fault: 695 of 8,000 rows, all from probes whose names hash to the other trio than the agent's.

**Cause.** Relayed rows went as one-offs, protected only by the agent's own batch following them. Each trio closes windows by itself, and only one awaits the agent.

**Fix.** A cut's rows and the agent's cover of that time are one record: batch format 3, saved under the agent's name at its trio. `Batch.parts()` unpacks it for queries and exports, which see
one-offs as before. Their identity includes the relay's name, or `braid run` would count the same rows from two relays once. An export unpacks at the gateway, so that a page from another trio doesn't grow on the way.

Members of 0.3 can't read the format, so nodes take it only once all are upgraded, and their receipts say so. Rows that went both ways would count twice, so a spooled file's way is decided
once, on disk, before it first leaves. The spool notes for good that the site takes the format. Without that note, the file is renamed to what 0.3 wrote, and goes as 0.3 sent it. Deciding when the file is cut was the
first proposal, but a first run that began in an outage would then send its whole backlog the old way.

**Tests.** `RelayTest` and `SeveralTriosTest` fail without the fix. `RelayTest` also sends spools that the writers of 0.2 and 0.3 made. `RelayBatchTest` pins the bytes, and `SendersTest` covers the upgrade and the export.

**Cost.** A new stored format. All of an agent's probes load one trio. At a site that isn't upgraded, the old fault remains, and each cut with relayed rows costs a sync at the agent.

**Rerun.** The tester's script counted all 8,000 rows. In another run of real processes, an agent of 0.3 was killed in an outage, and the new one sent its spool to nodes of 0.3. It relayed
on through their upgrade, and a second outage and kill. All 540 rows counted once, in the cluster and in `braid run` over the export.
