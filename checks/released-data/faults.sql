-- 0.5 planned each of these wrongly: a LAG by window_start gave null, and late rows revised sums or missed a join.
CREATE VIEW heard AS SELECT MAX(ts) AS ts, source, COUNT(*) AS sent FROM pings GROUP BY source;
CREATE VIEW routed AS SELECT p.ts, p.source, r.origin_as
FROM pings p ASOF LEFT JOIN (SELECT ts, prefix, origin_as FROM route_changes) r ON p.prefix = r.prefix AND p.ts >= r.ts;
CREATE QUERY lagging WITH (regional_feeds = 'always') AS
SELECT COUNT(*) AS sent, LAG(COUNT(*)) OVER (PARTITION BY site ORDER BY window_start RANGE INTERVAL '3' SECOND PRECEDING) AS was
FROM TUMBLE(TABLE pings, DESCRIPTOR(ts), INTERVAL '3' SECOND) GROUP BY window_start, site;
CREATE QUERY last_heard AS SELECT source, ts, sent FROM LATEST(TABLE heard, DESCRIPTOR(ts), DESCRIPTOR(source));
CREATE QUERY last_routed AS SELECT source, ts, origin_as FROM LATEST(TABLE routed, DESCRIPTOR(ts), DESCRIPTOR(source));
