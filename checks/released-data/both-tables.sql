-- A LATEST table that its own job keeps, and one that lives in checkpoints.
CREATE VIEW announced AS SELECT THIS_SECOND() AS ts, prefix, COUNT(*) AS n FROM route_changes GROUP BY prefix;
CREATE QUERY stored AS SELECT COUNT(*) AS entries FROM LATEST(TABLE route_changes, DESCRIPTOR(ts), DESCRIPTOR(prefix));
CREATE QUERY checkpointed AS SELECT COUNT(*) AS entries FROM LATEST(TABLE announced, DESCRIPTOR(ts), DESCRIPTOR(prefix));
