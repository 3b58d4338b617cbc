# The agent sent no peer if the stream had gained another column first

**Found by** an independent tester of the clients and connectors (a model). The agent exited 0, with a null `peer` and no withdrawals for a session's end.

**Cause.** It asked only whether the stream's first six columns were its own, and took any 400 for "no peer".

**Fix.** It reads the stream's columns, and sends null for those before `peer`. An ingest token can't read the catalog, so it declares columns that no stream has, and reads the refusal,
which nodes of release 0.3 word in the same way. Two nodes are asked, and the longer list wins.

**Test.** `FeedsTest.aPeerColumnIsFoundAfterOtherAddedColumns`. `BatchesTest` holds the node to that wording.

**Cost.** `BatchSender.columnsMatch`, which the manual never named, is gone.

**Rerun.** The tester's script got the announcement and the withdrawal, each with its peer.
