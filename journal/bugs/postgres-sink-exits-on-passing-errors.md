# The PostgreSQL sink exited on a lock timeout, and needed the right to make a table that existed

**Found by** two independent testers of the clients (models); the second showed the missing right as `postgres-sink-needs-create`. The first also saw sinks that started together race to make their table.

**Cause.** The list of passing errors lacked the class for locks, and `CREATE TABLE IF NOT EXISTS` checks the right before it looks for the table.

**Fix.** The class is in the list. The sink makes the table only if it isn't there, and a failure to make it counts only if it still isn't.

**Test.** The end of `SinkTest.postgresGetsEachWindowOnce`, for the right and the lock. The race has no test.

**Cost.** None.

**Rerun.** The script that showed it passes on real processes.
