-- Lanternet's streams and queries.
-- Every query runs once a second, and a stream's name stands for the rows of that second.

-- Every stream also has the columns source, site and region.
CREATE STREAM measurements (
  ts      TIMESTAMP NOT NULL,
  target  INET NOT NULL,
  rtt_us  BIGINT            -- null when the packet was lost
);

CREATE STREAM route_changes (
  ts         TIMESTAMP NOT NULL,
  prefix     CIDR NOT NULL,
  kind       VARCHAR NOT NULL,  -- 'announce' or 'withdraw'
  origin_as  BIGINT,
  as_path    VARCHAR            -- 'unknown' if the sender withdraws a route that it has lost sight of
);

-- The BGP session that told of a change. As an added column, senders need not know of it.
ALTER STREAM route_changes ADD COLUMN peer VARCHAR;

-- The plausible measurements, each with its target's /24 (IPv4) or /48 (IPv6).
CREATE VIEW pings AS
SELECT ts, source, site, region, PREFIX(target, 24, 48) AS prefix, rtt_us
FROM measurements
WHERE rtt_us IS NULL OR rtt_us BETWEEN 1 AND 10000000;

CREATE QUERY region_health AS
SELECT region,
       COUNT(DISTINCT source) AS probes,
       COUNT(*) AS sent,
       COUNT(*) - COUNT(rtt_us) AS lost,
       SUM(rtt_us) AS rtt_sum_us,
       PERCENTILE_DISC(0.99) WITHIN GROUP (ORDER BY rtt_us / 1000) AS rtt_p99_ms
FROM pings
GROUP BY region
ORDER BY region;

CREATE QUERY worst_prefixes AS
SELECT prefix,
       COUNT(DISTINCT region) AS regions,
       COUNT(*) AS sent,
       COUNT(*) - COUNT(rtt_us) AS lost,
       MAX(rtt_us) AS rtt_max_us
FROM pings
GROUP BY prefix
HAVING lost > 0
ORDER BY lost DESC, prefix
LIMIT 20;

-- Each region and prefix that is slower or lossier now than in the 30 seconds before.
CREATE VIEW degraded AS
WITH this_second AS (
  SELECT region, prefix,
         COUNT(*) AS sent,
         COUNT(*) - COUNT(rtt_us) AS lost,
         SUM(rtt_us) / COUNT(rtt_us) AS rtt_us
  FROM pings
  GROUP BY region, prefix
  HAVING sent >= 3
), baseline AS (
  SELECT region, prefix,
         COUNT(*) AS sent,
         COUNT(*) - COUNT(rtt_us) AS lost,
         SUM(rtt_us) / COUNT(rtt_us) AS rtt_us
  FROM LAGGED(TABLE pings, DESCRIPTOR(ts), INTERVAL '30' SECOND)
  GROUP BY region, prefix
  HAVING COUNT(rtt_us) >= 10
), compared AS (
  SELECT t.region, t.prefix, t.sent, t.lost, t.rtt_us, b.rtt_us AS base_rtt_us,
         CASE WHEN t.rtt_us IS NULL THEN 0
              ELSE LEAST(10000, GREATEST(0, t.rtt_us - b.rtt_us) * 1000 / b.rtt_us) END AS slow,
         GREATEST(0, t.lost * 1000 / t.sent - b.lost * 1000 / b.sent) AS lossy
  FROM this_second t
  JOIN baseline b ON b.region = t.region AND b.prefix = t.prefix
)
SELECT region, prefix, slow + 10 * lossy AS severity, sent, lost, rtt_us, base_rtt_us
FROM compared
WHERE slow + 10 * lossy > 0;

-- The 20 worst, counting double where the routing changed in the minute before.
-- While a lost site holds it up, each region that is whole gets a feed of its own, such as anomalies.europe.
CREATE QUERY anomalies WITH (regional_feeds = 'standby') AS
WITH recent_changes AS (
  SELECT prefix, COUNT(*) AS changes
  FROM LAGGED(TABLE route_changes, DESCRIPTOR(ts), INTERVAL '60' SECOND)
  WHERE as_path IS DISTINCT FROM 'unknown'
  GROUP BY prefix
), explained AS (
  SELECT d.*,
         COALESCE((SELECT SUM(r.changes) FROM recent_changes r WHERE r.prefix CONTAINS d.prefix), 0) AS route_changes
  FROM degraded d
)
SELECT region, prefix,
       severity * CASE WHEN route_changes > 0 THEN 2 ELSE 1 END AS score,
       sent, lost, rtt_us, base_rtt_us, route_changes
FROM explained
ORDER BY score DESC, region, prefix
LIMIT 20;
