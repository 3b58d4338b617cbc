-- State that outlives its input: LATEST over rows and over aggregates, and long windows over both.
CREATE VIEW announced AS SELECT THIS_SECOND() AS ts, prefix, COUNT(*) AS n FROM route_changes GROUP BY prefix;
CREATE VIEW rates AS SELECT THIS_SECOND() AS ts, prefix, COUNT(*) AS sent, SUM(rtt_us) AS total_us FROM pings GROUP BY prefix;
CREATE VIEW heard AS SELECT MAX(ts) AS ts, source, COUNT(*) AS sent FROM pings GROUP BY source;
CREATE QUERY stored AS SELECT prefix, origin_as FROM LATEST(TABLE route_changes, DESCRIPTOR(ts), DESCRIPTOR(prefix));
CREATE QUERY checkpointed AS SELECT prefix, ts, n FROM LATEST(TABLE announced, DESCRIPTOR(ts), DESCRIPTOR(prefix));
CREATE QUERY last_heard AS SELECT source, ts, sent FROM LATEST(TABLE heard, DESCRIPTOR(ts), DESCRIPTOR(source));
CREATE QUERY day_of_rows AS SELECT prefix, COUNT(*) AS sent
FROM HOP(TABLE pings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' DAY) GROUP BY prefix;
CREATE QUERY day_of_sums AS SELECT prefix, MAX(sent) AS most, SUM(total_us) AS total_us
FROM HOP(TABLE rates, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' DAY) GROUP BY prefix;
CREATE QUERY minute_of_sums AS SELECT prefix, MEDIAN(sent) AS usual
FROM HOP(TABLE rates, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE) GROUP BY prefix;
CREATE QUERY as_of AS SELECT r.origin_as, COUNT(*) AS sent
FROM pings p ASOF JOIN (SELECT ts, prefix, origin_as FROM route_changes) r ON p.prefix = r.prefix AND p.ts >= r.ts GROUP BY r.origin_as;
