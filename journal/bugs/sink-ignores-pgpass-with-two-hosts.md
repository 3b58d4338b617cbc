# The sink found no password for two hosts

**Found by** an independent tester (a model). psql got in with the same file.

**Cause.** The driver looks the whole list up as one name.

**Fix.** The sink looks up each host, and takes the first password for all.

**Test.** `SinkTest.thePasswordFileIsSearchedForEachHost`.

**Cost.** None.
