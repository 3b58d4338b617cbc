-- Needs lanternet.sql. Customers write their own rules, and each sees only its own alerts.
-- A rule is a row, so all rules are one job, and changing one is an INSERT.

-- Which customer may watch which addresses. A customer can read its own, but can't give itself more.
CREATE TABLE holdings (customer VARCHAR, prefix CIDR, PRIMARY KEY (customer, prefix))
WITH (tenant_column = 'customer', tenant_access = 'read');

-- kind       A place sees trouble when                                                 A place is
-- loss       over threshold percent of the packets to the prefix are lost              a region
-- latency    their mean round trip is over threshold ms                                a region
-- slower     it is over threshold percent above the usual from there                   a region
-- withdrawn  it has withdrawn the prefix                                               a BGP peer
-- origin     it has a route to the prefix, or to a part, that is not from origin_as    a BGP peer
CREATE TABLE rules (
  customer     VARCHAR,
  name         VARCHAR,
  kind         VARCHAR NOT NULL,
  prefix       CIDR NOT NULL,
  threshold    BIGINT,
  origin_as    BIGINT,
  places       BIGINT,     -- so many must see trouble in the same second; 1 if null
  seconds      BIGINT,     -- in so many of the last 10 seconds; 1 if null
  muted_until  TIMESTAMP,
  PRIMARY KEY (customer, name)
) WITH (tenant_column = 'customer');

-- Each region's path to each prefix that has a rule, however many it has.
-- A path is added only to the longest of them, which passes its sums on, so wide rules and paths don't multiply.
CREATE VIEW watched_paths AS
WITH paths AS (
  SELECT region, prefix, COUNT(*) AS sent, COUNT(rtt_us) AS answered, SUM(rtt_us) AS rtt_sum_us
  FROM pings
  GROUP BY region, prefix
), watched AS (
  SELECT DISTINCT prefix FROM rules WHERE kind IN ('loss', 'latency', 'slower')
), nearest AS (
  SELECT p.region, w.prefix, SUM(p.sent) AS sent, SUM(p.answered) AS answered, SUM(p.rtt_sum_us) AS rtt_sum_us
  FROM paths p JOIN watched w ON LONGEST_MATCH(w.prefix, p.prefix)
  GROUP BY p.region, w.prefix
)
SELECT THIS_SECOND() AS ts, p.region, w.prefix,
       SUM(p.sent) AS sent, SUM(p.answered) AS answered, SUM(p.rtt_sum_us) AS rtt_sum_us
FROM nearest p JOIN watched w ON w.prefix CONTAINS p.prefix
GROUP BY p.region, w.prefix;

-- The places that see trouble in this second. What is usual comes from a reading every 15 seconds for 10 minutes.
-- A condition on time alone would be moved to the sites, which would then count the readings apart.
CREATE VIEW path_trouble AS
WITH readings AS (
  SELECT * FROM watched_paths WHERE CASE WHEN sent > 0 THEN EPOCH_MS(ts) % 15000 END = 0
), usual AS (
  SELECT region, prefix, SUM(rtt_sum_us) / SUM(answered) AS rtt_us
  FROM LAGGED(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' MINUTE, INTERVAL '10' SECOND)
  GROUP BY region, prefix
  HAVING SUM(answered) >= 3
), measured AS (
  SELECT r.customer, r.name, p.region, r.threshold,
         CASE r.kind WHEN 'loss' THEN (p.sent - p.answered) * 100e0 / p.sent
                     WHEN 'latency' THEN p.rtt_sum_us / p.answered / 1000e0
                     WHEN 'slower' THEN (p.rtt_sum_us / p.answered - u.rtt_us) * 100e0 / u.rtt_us END AS seen
  FROM watched_paths p
  LEFT JOIN usual u ON u.region = p.region AND u.prefix = p.prefix
  JOIN rules r ON r.prefix = p.prefix
)
SELECT customer, name, region AS place, CAST(CEIL(seen) AS BIGINT) AS seen FROM measured WHERE seen > threshold;

-- It knows the routes that have changed since the query was first created.
-- Routes are looked up by their /16 or /32, so a rule on a shorter prefix sees only that prefix's own.
-- Each route is fetched once, and a rule meets only its prefix's two commonest origins, so rules and routes don't multiply.
-- The LEFT JOIN makes each block look its routes up, and not the reverse.
CREATE VIEW route_trouble AS
WITH changes AS (
  SELECT ts, prefix, peer, CASE as_path WHEN 'unknown' THEN 'unknown' ELSE kind END AS kind, origin_as FROM route_changes
), routes AS (
  SELECT PREFIX(prefix, 16, 32) AS block, prefix, kind, CASE kind WHEN 'announce' THEN origin_as END AS origin_as,
         COUNT(*) AS peers
  FROM LATEST(TABLE changes, DESCRIPTOR(ts), DESCRIPTOR(prefix, peer))
  GROUP BY 1, 2, 3, 4
), watched AS (
  SELECT DISTINCT PREFIX(prefix, 16, 32) AS block, prefix FROM rules r
  WHERE kind IN ('withdrawn', 'origin')
    AND EXISTS (SELECT * FROM holdings h WHERE h.customer = r.customer AND h.prefix CONTAINS r.prefix)
), near AS (
  SELECT b.block, COALESCE(t.prefix, b.block) AS prefix, t.kind, t.origin_as, t.peers
  FROM (SELECT DISTINCT block FROM watched) b LEFT JOIN routes t ON t.block = b.block
), sightings AS (
  SELECT w.prefix, t.kind, t.origin_as, MAX(t.peers) AS peers,
         ROW_NUMBER() OVER (PARTITION BY w.prefix, t.kind ORDER BY MAX(t.peers) DESC, t.origin_as) AS place
  FROM near t JOIN watched w ON w.block = t.block AND w.prefix CONTAINS t.prefix
  WHERE CASE t.kind WHEN 'withdraw' THEN t.prefix = w.prefix ELSE t.origin_as IS NOT NULL END
  GROUP BY w.prefix, t.kind, t.origin_as
)
SELECT r.customer, r.name, MAX(s.peers) AS places, ARG_MAX(s.origin_as, s.peers) AS seen
FROM sightings s JOIN rules r ON r.prefix = s.prefix
WHERE s.place <= 2 AND CASE r.kind WHEN 'withdrawn' THEN s.kind = 'withdraw' WHEN 'origin' THEN s.origin_as <> r.origin_as END
GROUP BY r.customer, r.name;

-- An alert opens when its rule is met, and closes once it has not been for 30 seconds. So trouble that flickers is one alert.
CREATE QUERY customer_alerts WITH (tenant_column = 'customer') AS
WITH trouble AS (
  SELECT customer, name, COUNT(*) AS places, MAX(seen) AS seen FROM path_trouble GROUP BY customer, name
  UNION ALL
  SELECT * FROM route_trouble
), bad_seconds AS (
  SELECT THIS_SECOND() AS ts, r.customer, r.name, r.kind, r.prefix, t.seen
  FROM trouble t JOIN rules r ON r.customer = t.customer AND r.name = t.name
  WHERE t.places >= COALESCE(r.places, 1)
    AND EXISTS (SELECT * FROM holdings h WHERE h.customer = r.customer AND h.prefix CONTAINS r.prefix)
), recent AS (
  SELECT customer, name, kind, prefix, COUNT(*) AS seconds, ARG_MAX(seen, ts) AS seen
  FROM HOP(TABLE bad_seconds, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND)
  GROUP BY customer, name, kind, prefix
), met AS (
  SELECT THIS_SECOND() AS ts, b.customer, b.name, b.kind, b.prefix, b.seen
  FROM recent b JOIN rules r ON r.customer = b.customer AND r.name = b.name
  WHERE b.seconds >= COALESCE(r.seconds, 1)
), alerts AS (
  SELECT customer, name, kind, prefix, ARG_MAX(seen, ts) AS seen, MAX(ts) AS last_met, COUNT(*) AS times
  FROM HOP(TABLE met, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '31' SECOND)
  GROUP BY customer, name, kind, prefix
)
SELECT a.customer, a.name, a.kind, a.prefix, a.seen, a.last_met,
       a.times = 1 AND a.last_met = THIS_SECOND() AS opened,
       a.last_met + INTERVAL '30' SECOND = THIS_SECOND() AS closed,
       COALESCE(r.muted_until > THIS_SECOND(), FALSE) AS braid_muted
FROM alerts a LEFT JOIN rules r ON r.customer = a.customer AND r.name = a.name
ORDER BY a.customer, a.name;
