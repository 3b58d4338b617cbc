-- Queries of one family that have only the scan in common: their filters are disjoint, and their aggregates differ.
CREATE QUERY n1 AS SELECT PREFIX(target, 22, 44) AS net, MAX(rtt_us + 1) AS score, SUM(rtt_us * 2) AS other FROM measurements WHERE rtt_us % 10 = 0 GROUP BY 1 ORDER BY score DESC LIMIT 20;
CREATE QUERY n2 AS SELECT PREFIX(target, 22, 44) AS net, MAX(rtt_us + 2) AS score, SUM(rtt_us * 3) AS other FROM measurements WHERE rtt_us % 10 = 1 GROUP BY 1 ORDER BY score DESC LIMIT 20;
CREATE QUERY n3 AS SELECT PREFIX(target, 22, 44) AS net, MAX(rtt_us + 3) AS score, SUM(rtt_us * 4) AS other FROM measurements WHERE rtt_us % 10 = 2 GROUP BY 1 ORDER BY score DESC LIMIT 20;
CREATE QUERY n4 AS SELECT PREFIX(target, 22, 44) AS net, MAX(rtt_us + 4) AS score, SUM(rtt_us * 5) AS other FROM measurements WHERE rtt_us % 10 = 3 GROUP BY 1 ORDER BY score DESC LIMIT 20;
CREATE QUERY n5 AS SELECT PREFIX(target, 22, 44) AS net, MAX(rtt_us + 5) AS score, SUM(rtt_us * 6) AS other FROM measurements WHERE rtt_us % 10 = 4 GROUP BY 1 ORDER BY score DESC LIMIT 20;
CREATE QUERY n6 AS SELECT PREFIX(target, 22, 44) AS net, MAX(rtt_us + 6) AS score, SUM(rtt_us * 7) AS other FROM measurements WHERE rtt_us % 10 = 5 GROUP BY 1 ORDER BY score DESC LIMIT 20;
CREATE QUERY n7 AS SELECT PREFIX(target, 22, 44) AS net, MAX(rtt_us + 7) AS score, SUM(rtt_us * 8) AS other FROM measurements WHERE rtt_us % 10 = 6 GROUP BY 1 ORDER BY score DESC LIMIT 20;
CREATE QUERY n8 AS SELECT PREFIX(target, 22, 44) AS net, MAX(rtt_us + 8) AS score, SUM(rtt_us * 9) AS other FROM measurements WHERE rtt_us % 10 = 7 GROUP BY 1 ORDER BY score DESC LIMIT 20;
CREATE QUERY n9 AS SELECT PREFIX(target, 22, 44) AS net, MAX(rtt_us + 9) AS score, SUM(rtt_us * 10) AS other FROM measurements WHERE rtt_us % 10 = 8 GROUP BY 1 ORDER BY score DESC LIMIT 20;
CREATE QUERY n10 AS SELECT PREFIX(target, 22, 44) AS net, MAX(rtt_us + 10) AS score, SUM(rtt_us * 11) AS other FROM measurements WHERE rtt_us % 10 = 9 GROUP BY 1 ORDER BY score DESC LIMIT 20;
