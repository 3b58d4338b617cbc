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
  threshold    DOUBLE,
  origin_as    BIGINT,
  places       BIGINT,     -- so many must see trouble in the same second; 1 if null
  seconds      BIGINT,     -- in so many of the last 10 seconds; 1 if null
  muted_until  TIMESTAMP,
  PRIMARY KEY (customer, name)
) WITH (tenant_column = 'customer');

-- Each region's path to each prefix that has a rule, however many it has.
-- A path is added only to the longest of them, which passes its sums on, so wide rules and paths don't multiply.
CREATE OR REPLACE VIEW watched_paths AS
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

-- The places that see trouble in this second. What is usual comes from the last 10 minutes, kept as sums of 15 seconds.
CREATE OR REPLACE VIEW path_trouble AS
WITH readings AS (
  SELECT THIS_SECOND() AS ts, region, prefix, SUM(answered) AS answered, SUM(rtt_sum_us) AS rtt_sum_us
  FROM TUMBLE(TABLE watched_paths, DESCRIPTOR(ts), INTERVAL '15' SECOND)
  GROUP BY window_start, window_end, region, prefix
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
-- Routes are looked up by their block, a /16 or /32. A wider rule first looks up the blocks of its /8 or /19, and can't be wider than that.
-- Each route is fetched once, and a rule meets only its prefix's origins, so rules and routes don't multiply.
-- A peer counts once, however many wrong routes it has. A route with enough peers for every rule needs no list of them.
-- A path that ends in an AS set is from nobody's origin, as in RFC 6811, and is shown as AS 0.
-- A LEFT JOIN makes its left side look the routes up, and not the reverse.
CREATE OR REPLACE VIEW route_trouble AS
WITH changes AS (
  SELECT ts, prefix, peer, CASE as_path WHEN 'unknown' THEN 'unknown' ELSE kind END AS kind,
         COALESCE(origin_as, CASE WHEN as_path LIKE '%}' THEN 0 END) AS origin_as
  FROM route_changes
), routes AS (
  SELECT PREFIX(prefix, 16, 32) AS block, prefix, kind, CASE kind WHEN 'announce' THEN origin_as END AS origin_as,
         COUNT(*) AS peers
  FROM LATEST(TABLE changes, DESCRIPTOR(ts), DESCRIPTOR(prefix, peer))
  GROUP BY 1, 2, 3, 4
), watched AS (
  SELECT PREFIX(prefix, 16, 32) AS block,
         CASE WHEN PREFIX_LENGTH(prefix) < CASE FAMILY(prefix) WHEN 4 THEN 16 ELSE 32 END THEN PREFIX(prefix, 8, 19) END AS span,
         prefix, MIN(origin_as) AS least_as, MAX(origin_as) AS greatest_as, MAX(places) AS places
  FROM rules r
  WHERE kind IN ('withdrawn', 'origin')
    AND EXISTS (SELECT * FROM holdings h WHERE h.customer = r.customer AND h.prefix CONTAINS r.prefix)
  GROUP BY prefix
), blocks AS (
  SELECT PREFIX(prefix, 8, 19) AS span, PREFIX(prefix, 16, 32) AS block, COUNT(*) AS routes
  FROM LATEST(TABLE changes, DESCRIPTOR(ts), DESCRIPTOR(prefix, peer))
  GROUP BY 1, 2
), watched_blocks AS (
  SELECT DISTINCT COALESCE(b.block, w.block) AS block
  FROM watched w LEFT JOIN blocks b ON b.span = w.span AND w.prefix CONTAINS b.block
), near AS (
  SELECT b.block, COALESCE(t.prefix, b.block) AS prefix, t.kind, t.origin_as, t.peers
  FROM watched_blocks b LEFT JOIN routes t ON t.block = b.block
), suspects AS (
  SELECT w.prefix, t.kind, t.origin_as, t.peers, CASE WHEN t.peers < w.places THEN t.prefix END AS listed
  FROM near t JOIN watched w ON w.prefix CONTAINS t.prefix
  WHERE CASE t.kind WHEN 'withdraw' THEN t.prefix = w.prefix ELSE t.origin_as <> w.least_as OR t.origin_as <> w.greatest_as END
), witnesses AS (
  SELECT s.prefix, s.kind, MIN(s.origin_as) AS least_as, MAX(s.origin_as) AS greatest_as,
         MAX(CASE WHEN t.prefix IS NULL THEN s.peers ELSE 1 END) AS peers
  FROM suspects s LEFT JOIN LATEST(TABLE changes, DESCRIPTOR(ts), DESCRIPTOR(prefix, peer)) t
    ON t.prefix = s.listed AND t.kind = s.kind AND t.origin_as = s.origin_as
  GROUP BY s.prefix, s.kind, t.peer, CASE WHEN t.prefix IS NULL THEN s.origin_as END
), sightings AS (
  SELECT prefix, kind, MIN(least_as) AS least_as, MAX(greatest_as) AS greatest_as, SUM(peers) AS peers
  FROM witnesses w
  GROUP BY prefix, kind, CASE WHEN w.least_as = w.greatest_as THEN w.least_as END
)
SELECT r.customer, r.name, SUM(s.peers) AS places, ARG_MAX(COALESCE(NULLIF(s.least_as, r.origin_as), s.greatest_as), s.peers) AS seen
FROM sightings s JOIN rules r ON r.prefix = s.prefix
WHERE CASE r.kind WHEN 'withdrawn' THEN s.kind = 'withdraw' WHEN 'origin' THEN s.least_as <> r.origin_as OR s.greatest_as <> r.origin_as END
GROUP BY r.customer, r.name;

-- An alert opens when its rule is met, and closes once it has not been for 30 seconds. So trouble that flickers is one alert.
-- Bad seconds count only for the terms under which they were bad. An alert that was muted stays so when its terms have gone.
CREATE OR REPLACE QUERY customer_alerts WITH (tenant_column = 'customer') AS
WITH terms AS (
  SELECT customer, name, kind, prefix, CASE kind WHEN 'origin' THEN origin_as WHEN 'withdrawn' THEN 0 ELSE threshold END AS bound,
         COALESCE(places, 1) AS places, COALESCE(seconds, 1) AS seconds, muted_until
  FROM rules
), trouble AS (
  SELECT customer, name, COUNT(*) AS places, MAX(seen) AS seen FROM path_trouble GROUP BY customer, name
  UNION ALL
  SELECT * FROM route_trouble
), bad_seconds AS (
  SELECT THIS_SECOND() AS ts, r.customer, r.name, r.kind, r.prefix, r.bound, r.places, t.seen
  FROM trouble t JOIN terms r ON r.customer = t.customer AND r.name = t.name
  WHERE t.places >= r.places
    AND EXISTS (SELECT * FROM holdings h WHERE h.customer = r.customer AND h.prefix CONTAINS r.prefix)
), recent AS (
  SELECT customer, name, kind, prefix, bound, places, COUNT(*) AS seconds, ARG_MAX(seen, ts) AS seen
  FROM HOP(TABLE bad_seconds, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND)
  GROUP BY customer, name, kind, prefix, bound, places
), troubled AS (
  SELECT THIS_SECOND() AS ts, b.customer, b.name, b.kind, b.prefix, b.bound, b.places, b.seen, b.seconds >= r.seconds AS met
  FROM recent b JOIN terms r ON r.customer = b.customer AND r.name = b.name
  WHERE r.kind = b.kind AND r.prefix = b.prefix AND r.bound = b.bound AND r.places = b.places
    AND EXISTS (SELECT * FROM holdings h WHERE h.customer = b.customer AND h.prefix CONTAINS b.prefix)
), alerts AS (
  SELECT customer, name, kind, prefix, ARG_MAX(seen, ts) AS seen, MAX(ts) FILTER (WHERE met) AS last_met, COUNT(*) FILTER (WHERE met) AS times,
         ARG_MAX(bound, ts) FILTER (WHERE met) AS bound, ARG_MAX(places, ts) FILTER (WHERE met) AS places
  FROM HOP(TABLE troubled, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '31' SECOND)
  GROUP BY customer, name, kind, prefix
), states AS (
  SELECT THIS_SECOND() AS ts, a.customer, a.name, a.kind, a.prefix, a.seen, a.last_met, a.times,
         COALESCE(r.muted_until > THIS_SECOND(), FALSE) AS muted, r.name IS NOT NULL AS has_a_rule,
         r.kind = a.kind AND r.prefix = a.prefix AND r.bound = a.bound AND r.places = a.places AS has_its_terms
  FROM alerts a LEFT JOIN terms r ON r.customer = a.customer AND r.name = a.name
  WHERE a.times > 0
), newest AS (
  SELECT customer, name, kind, prefix, ARG_MAX(seen, ts) AS seen, MAX(last_met) AS last_met, ARG_MAX(times, ts) AS times,
         ARG_MAX(muted, ts) FILTER (WHERE has_a_rule) OR ARG_MAX(muted, ts) FILTER (WHERE has_its_terms) AS muted
  FROM HOP(TABLE states, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '31' SECOND)
  GROUP BY customer, name, kind, prefix
  HAVING MAX(ts) = THIS_SECOND()
)
SELECT customer, name, kind, prefix, seen, last_met,
       times = 1 AND last_met = THIS_SECOND() AS opened,
       last_met + INTERVAL '30' SECOND = THIS_SECOND() AS closed,
       muted AS braid_muted
FROM newest
ORDER BY customer, name;
