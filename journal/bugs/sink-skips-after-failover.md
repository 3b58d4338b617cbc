# The sink skipped windows when its destination came back with less

**Found by** an independent tester of the clients (a model). PostgreSQL failed over to a copy that was behind, and the sink had been restarted since the copy's last window. Ten windows were never delivered, with no message.

**Cause.** The sink remembered the first window that it read, so that a failed first write left no gap. It kept that in the same field as `--from`, and so never went back before it.

**Fix.** The remembered window applies only while the destination has none. Kafka shares this code.

**Test.** `DeliveryTest`, which fails without the fix.

**Cost.** None. If the lost windows are no longer kept, the sink now exits and says so.

**Rerun.** The tester's script, with a real PostgreSQL failover, found no gap.
