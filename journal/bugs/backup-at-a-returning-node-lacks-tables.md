# A backup over HTTP lacked the newest tables, at a node that had been away

**Found by** an independent reader (a model), in the code. In virtual time, a node that had just come back from a cut gave a backup with no trace of an acknowledged table, and status 200.

**Cause.** `GET /v1/catalog` trusted the node's own catalog. Only the command looked for a node that hears the placer, and hearing it is no proof either.

**Fix.** The node first has most members confirm its catalog, as one-off SQL does. Without them it still answers, since its copy may be the last, but says `may_be_old`, and the command exits with 1.

Our first form built `QuorumRead` earlier, so it heard of a version before the rest of the node, and vouched for the one before. `QuorumReadTest` caught that. It no longer depends on the order.

**Test.** `RestoreTest.aNodeThatHasMissedATable…`, which failed before.

**Cost.** A round trip for each backup, or 4 s without a majority.
