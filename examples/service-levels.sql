-- Keeps what monthly-report.sql reads, for two months. Run it after lanternet.sql, with `braid query create --streams`.
-- The raw rows take about 8 bytes each, on two nodes of their site.

ALTER STREAM measurements SET (retention = '62 d');

CREATE QUERY service_levels WITH (retention = '62 d') AS
SELECT region, COUNT(*) AS sent, COUNT(rtt_us) AS answered, SUM(rtt_us) AS rtt_sum_us
FROM pings
GROUP BY region;
