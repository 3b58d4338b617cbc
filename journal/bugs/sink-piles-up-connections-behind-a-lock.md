# Behind a lock, the sink took all of PostgreSQL's connections

**Found by** an independent tester (a model). 35 queries held 96 after 140 s.

**Cause.** The sink closed its socket after a minute, which a server that waits for a lock doesn't notice.

**Fix.** Every statement goes through `PostgresSession`, which sets a shorter `lock_timeout` in the same transaction. A session's setting would leak through a pooler, and a cancel request needs a connection of its own.

**Test.** `SinkTest.postgresGetsEachWindowOnce`, on a real PostgreSQL (`assertNoSessionIsLeftWaitingForALock`).

**Cost.** One more small statement in each round trip.
