-- Each region's loss, latency and availability, for last month and for this one so far. It needs service-levels.sql.
--
--     braid sql < examples/monthly-report.sql
--
-- A probe that is cut off sends its backlog later, and live windows never count it. Those are the very minutes with loss,
-- so the report adds the late rows to the live sums, and the rows of sites that were suspended.
-- A minute is available if under 5% of its pings were lost.
WITH sums AS (
  SELECT region, date_trunc('minute', window_time) AS minute, false AS late,
         sum(sent) AS sent, sum(answered) AS answered, sum(rtt_sum_us) AS rtt_sum_us
  FROM service_levels
  WHERE window_time >= date_trunc('month', now()) - INTERVAL '1 month'
  GROUP BY region, minute
  UNION ALL
  SELECT region, date_trunc('minute', ts) AS minute, true, count(*), count(rtt_us), sum(rtt_us)
  FROM measurements
  WHERE late AND ts >= date_trunc('month', now()) - INTERVAL '1 month'
    AND (rtt_us IS NULL OR rtt_us BETWEEN 1 AND 10000000)
  GROUP BY region, minute
  UNION ALL
  SELECT region, date_trunc('minute', ts) AS minute, true, count(*), count(rtt_us), sum(rtt_us)
  FROM measurements
  WHERE NOT late AND left_out('service_levels', site, ts) AND ts >= date_trunc('month', now()) - INTERVAL '1 month'
    AND (rtt_us IS NULL OR rtt_us BETWEEN 1 AND 10000000)
  GROUP BY region, minute
), minutes AS (
  SELECT region, minute, sum(sent) AS sent, sum(answered) AS answered, sum(rtt_sum_us) AS rtt_sum_us,
         coalesce(sum(sent) FILTER (WHERE late), 0) AS sent_late
  FROM sums
  GROUP BY region, minute
)
SELECT strftime(minute, '%Y-%m') AS month, region, sum(sent) AS pings, sum(sent_late) AS from_backlogs,
       round(100 * sum(sent - answered)::DOUBLE / sum(sent), 3) AS loss_pct,
       round(sum(rtt_sum_us)::DOUBLE / sum(answered) / 1000, 1) AS mean_rtt_ms,
       count(*) AS minutes_measured,
       round(100 * avg(CASE WHEN 20 * (sent - answered) < sent THEN 1 ELSE 0 END), 3) AS available_pct
FROM minutes
GROUP BY month, region
ORDER BY month, region;
