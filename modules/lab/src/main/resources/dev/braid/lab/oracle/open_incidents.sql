SELECT region, prefix_text(net) AS prefix, count(*) AS bad_seconds, max(score) AS score
FROM past_anomalies WHERE w > :window - 10
GROUP BY region, net HAVING count(*) >= 5
ORDER BY max(score) DESC, region, net
