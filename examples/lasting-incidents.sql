-- Needs lanternet.sql. Turns the seconds that anomalies reports into incidents that last.
-- Each query reads the results of the one before it, so none of them reads a measurement again.

-- The paths that were among the anomalies in at least 5 of the last 10 seconds.
CREATE QUERY open_incidents AS
SELECT region, prefix, COUNT(*) AS bad_seconds, MAX(score) AS score
FROM HOP(TABLE anomalies, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '10' SECOND)
GROUP BY region, prefix
HAVING bad_seconds >= 5
ORDER BY score DESC, region, prefix;

-- One row for each incident, 10 seconds after it was last open. One that goes on gives a row about every 5 minutes.
CREATE QUERY closed_incidents AS
SELECT region, prefix, window_start AS opened, MAX(window_time) AS last_open, MAX(score) AS worst_score
FROM SESSION(TABLE open_incidents, DESCRIPTOR(window_time), DESCRIPTOR(region, prefix), INTERVAL '10' SECOND, INTERVAL '5' MINUTE)
GROUP BY region, prefix, window_start, window_end
ORDER BY worst_score DESC, region, prefix;
