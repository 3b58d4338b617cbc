-- Needs lanternet.sql. Where on the way packets get lost.

-- Each prefix, with the path that most peers announce for it.
CREATE VIEW paths AS
WITH changes AS (
  SELECT ts, prefix, peer, kind, as_path FROM route_changes
), announced AS (
  SELECT prefix, as_path, COUNT(*) AS peers
  FROM LATEST(TABLE changes, DESCRIPTOR(ts), DESCRIPTOR(prefix, peer))
  WHERE kind = 'announce'
  GROUP BY prefix, as_path
)
SELECT prefix, ARG_MAX(as_path, peers) AS as_path
FROM announced
GROUP BY prefix;

-- A network that prepends itself counts once, and the path's origin doesn't count.
CREATE QUERY loss_by_transit AS
WITH by_prefix AS (
  SELECT region, prefix, COUNT(*) AS sent, COUNT(*) - COUNT(rtt_us) AS lost
  FROM pings
  GROUP BY region, prefix
), by_path AS (
  SELECT r.as_path, SUM(p.sent) AS sent, SUM(p.lost) AS lost
  FROM by_prefix p
  JOIN paths r ON LONGEST_MATCH(r.prefix, p.prefix)
  GROUP BY r.as_path
), crossed AS (
  SELECT DISTINCT as_path, asn, sent, lost
  FROM by_path, UNNEST(STRING_TO_ARRAY(as_path, ' ')) AS path (asn)
  WHERE asn <> SPLIT_PART(as_path, ' ', -1)
)
SELECT asn, SUM(sent) AS sent, SUM(lost) AS lost
FROM crossed
GROUP BY asn
HAVING SUM(lost) > 0
ORDER BY lost DESC, asn
LIMIT 20;

-- Feed it with: braid agent --format atlas-traceroute
CREATE STREAM hops (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT, hop BIGINT NOT NULL, router INET);

-- The last five minutes, with each hop's share of its target's losses.
CREATE QUERY loss_by_hop AS
SELECT target, hop, MIN(router) AS router, COUNT(*) AS sent, COUNT(*) - COUNT(rtt_us) AS lost,
       100 * (COUNT(*) - COUNT(rtt_us)) / SUM(COUNT(*) - COUNT(rtt_us)) OVER (PARTITION BY target) AS percent_of_losses
FROM HOP(TABLE hops, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' MINUTE)
GROUP BY window_start, window_end, target, hop
HAVING COUNT(rtt_us) < COUNT(*)
ORDER BY lost DESC, target, hop
LIMIT 20;
