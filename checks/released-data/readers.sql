-- Queries that read queries, on two levels, with state that outlives its input.
CREATE QUERY announced AS SELECT prefix, COUNT(*) AS n FROM route_changes GROUP BY prefix;
CREATE QUERY ever_announced AS SELECT prefix, n FROM LATEST(TABLE announced, DESCRIPTOR(window_time), DESCRIPTOR(prefix));
CREATE QUERY prefixes AS SELECT COUNT(*) AS n FROM ever_announced;
CREATE QUERY sent AS SELECT COUNT(*) AS n FROM measurements;
CREATE QUERY sent_in_a_minute AS SELECT SUM(n) AS n FROM HOP(TABLE sent, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '1' MINUTE);
