-- Needs lanternet.sql. The networks that lose the most packets.

-- The routing table: each prefix that some peer announces, with the origin that most of them name.
-- It knows the changes since the query was first created.
CREATE VIEW routes AS
WITH changes AS (
  SELECT ts, prefix, peer, kind, origin_as FROM route_changes
), origins AS (
  SELECT prefix, origin_as, COUNT(*) AS peers
  FROM LATEST(TABLE changes, DESCRIPTOR(ts), DESCRIPTOR(prefix, peer))
  WHERE kind = 'announce'
  GROUP BY prefix, origin_as
)
SELECT prefix, ARG_MAX(origin_as, peers) AS origin_as
FROM origins
GROUP BY prefix;

-- Routes longer than /24 or /48 are hardly ever accepted, so the sites can count by prefix before the lookup.
CREATE QUERY loss_by_origin AS
WITH by_prefix AS (
  SELECT region, prefix, COUNT(*) AS sent, COUNT(*) - COUNT(rtt_us) AS lost
  FROM pings
  GROUP BY region, prefix
)
SELECT r.origin_as,
       SUM(p.sent) AS sent,
       SUM(p.lost) AS lost,
       CAST(100.0 * SUM(p.lost) / SUM(p.sent) AS DECIMAL(5, 2)) AS loss_percent
FROM by_prefix p
JOIN routes r ON LONGEST_MATCH(r.prefix, p.prefix)
GROUP BY r.origin_as
HAVING SUM(p.lost) > 0
ORDER BY lost DESC, origin_as
LIMIT 20;
