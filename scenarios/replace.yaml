about: >
  Under load, anomalies is twice replaced by a text that means the same. Each replacement replays a minute from the logs beside the
  old version, so no window may differ or be late.
duration: 110
probes: {churn: {die_pct: 0, drop_out_pct: 0, join_pct: 0}}
queries:
  scripts:
    second: |
      CREATE OR REPLACE QUERY anomalies WITH (regional_feeds = 'standby') AS
      WITH changed AS (
        SELECT prefix, COUNT(*) AS changes FROM LAGGED(TABLE route_changes, DESCRIPTOR(ts), INTERVAL '60' SECOND) GROUP BY prefix
      ), explained AS (
        SELECT d.*, COALESCE((SELECT SUM(r.changes) FROM changed r WHERE r.prefix CONTAINS d.prefix), 0) AS route_changes FROM degraded d
      )
      SELECT region, prefix, severity * CASE WHEN route_changes > 0 THEN 2 ELSE 1 END AS score, sent, lost, rtt_us, base_rtt_us, route_changes
      FROM explained ORDER BY score DESC, region, prefix LIMIT 20;
    third: |
      CREATE OR REPLACE QUERY anomalies AS
      WITH changed AS (
        SELECT prefix, COUNT(*) AS changes FROM LAGGED(TABLE route_changes, DESCRIPTOR(ts), INTERVAL '60' SECOND) GROUP BY prefix
      ), explained AS (
        SELECT d.*, COALESCE((SELECT SUM(r.changes) FROM changed r WHERE r.prefix CONTAINS d.prefix), 0) AS route_changes FROM degraded d
      )
      SELECT region, prefix, severity * CASE WHEN route_changes > 0 THEN 2 ELSE 1 END AS score, sent, lost, rtt_us, base_rtt_us, route_changes
      FROM explained ORDER BY score DESC, region, prefix LIMIT 20;
steps:
  - {at: 55, do: braid, run: query create second.sql}
  - {at: 85, do: braid, run: query create third.sql}
