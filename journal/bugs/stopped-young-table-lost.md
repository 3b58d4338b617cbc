# A checkpointed table that stayed stopped could not be mended

**Found by** an independent tester of replicas (a model). A query stopped while all of its table's input was kept. Once the oldest of that had expired, every mend got 409.

**Cause.** A stop noted checkpoints only if the table couldn't be rebuilt at that moment, and the replicas went 5 s later. A stopped version also held no input, so noted checkpoints became useless with time too.

**Fix.** A stopped version keeps its replicas until its checkpoints are noted, unless it could run again from its start. The input since then is held, until a log nears its size limit, or a trio's disks are within hours of being full.
From then on the mend is refused, since a query that nobody mends must not fill the disks.

**Test.** Two cases of `TableCustodyTest`. Before, the version had left the catalog by the time of the mend, which gave 0 of 124 keys.
The script that first showed it passes on real processes.

**Cost.** While such a query is stopped, every site keeps its batches past the retention time.
