# The Python probe left its proxy for addresses that it couldn't reach

**Found by** an independent tester of the clients (a model). Behind nginx, at a site with two trios, `probe.py` saved 0 of 50 rows, said nothing, and never ended.

**Cause.** It replaced its nodes with a receipt's `ingest` unchecked, and forgot those that it was given.

**Fix.** It does what the Java client does. It moves only to nodes that answer `/ready`, tries that once a minute, and returns to the given nodes when all the others have failed. It also reports a batch that
has had no receipt for 5 s, and declares no failover time when it has one address.

**Test.** `PythonProbeTest`, where the old probe hangs.

**Cost.** None.

**Rerun.** The tester's script saved 50 of 50 rows.
