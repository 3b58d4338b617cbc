-- Forms that no draw makes, and differences that testers found. Braid must answer each. After a comment mark comes PostgreSQL's text, if that differs.
SELECT 100 * sum(k) / sum(n), sum(k) / count(*), avg(k), 7 / 2, 7 / 2.0 FROM plain
SELECT sum(CASE WHEN k = 1 THEN 2::numeric * k ELSE price END), CASE WHEN count(*) < 0 THEN sum(price) ELSE 0.005 END FROM plain
SELECT k FROM plain GROUP BY k HAVING sum(price) <> ALL (ARRAY[1.254]) ORDER BY 1
SELECT count(*) FILTER (WHERE k <> ALL (NULL::int8[])), count(*) FILTER (WHERE k <> ALL ('{}')), count(*) FILTER (WHERE k = ANY ('{1, NULL,"2"}')) FROM plain
SELECT max(k) = ANY ('{}'), min(tag) LIKE ANY (ARRAY['a%', 'T%']), min(tag) NOT LIKE ALL (ARRAY['a%', 'f%']) FROM plain
SELECT id FROM plain WHERE tag SIMILAR TO '(a|f)%' AND tag NOT SIMILAR TO 'a.s'
SELECT localtimestamp = now(), current_timestamp = transaction_timestamp(), current_date = now()::date, now() > '2020-01-01'
SELECT TIMESTAMP '2027-01-05 10:00:00+02', TIMESTAMP WITH TIME ZONE '2027-01-05 10:00:00+02', INTERVAL '2' HOUR, double precision '1e3', E'a\\b\n', $x$it's$x$ /* a /* b */ c */
SELECT addr, net FROM plain WHERE addr BETWEEN '10.0.0.2' AND '10.0.0.100' OR addr = '2001:0DB8:0:0:0:0:0:1' ORDER BY addr DESC, net
SELECT DISTINCT net FROM wild ORDER BY net
SELECT * FROM lookup ORDER BY id
SELECT * FROM wild ORDER BY id
SELECT a.*, b.id AS "Other", b.k AS Folded FROM lookup a, public.lookup AS b WHERE a.id = b.id + 1
SELECT * FROM (SELECT k, tag, n FROM plain) a NATURAL FULL JOIN (SELECT tag, k::int4, price FROM lookup) b
SELECT * FROM (SELECT id, addr FROM plain) a JOIN (SELECT net AS addr, id FROM lookup) b USING (addr)
SELECT a.id, b.id, c.id FROM lookup a LEFT JOIN (lookup b JOIN lookup c ON b.k = c.id) ON a.id = b.id CROSS JOIN (VALUES (1)) v
SELECT x, k FROM lookup t(x) ORDER BY x OFFSET 2 ROWS FETCH FIRST 3 ROWS ONLY
SELECT id FROM lookup ORDER BY id LIMIT 1.5 + 1 OFFSET NULL
SELECT k AS id, id AS k FROM plain ORDER BY id, k + 0 DESC, plain.id
SELECT k % 2 AS k, count(*) FROM plain GROUP BY k
SELECT 'x', 1, count(*) FROM plain WHERE k < 0 GROUP BY 1, 2
SELECT 1 FROM plain HAVING count(*) > 0
SELECT k, tag, count(*) FROM plain GROUP BY GROUPING SETS ((k, tag), k, ())
SELECT k / 2.0, count(*), sum(k / 2.0), k / 2.0 * 2 FROM plain GROUP BY k / 2.0 HAVING k / 2.0 > 0.5 ORDER BY k / 2.0
SELECT count(DISTINCT v), count(DISTINCT w) FROM (VALUES (1.0, interval '1 day'), (1.00, '24 hours'), (2, '1 mon'), (2.0, '30 days')) t(v, w)
SELECT sum(DISTINCT k), avg(DISTINCT price), (array_agg(tag ORDER BY seen DESC, id))[1] FROM plain
SELECT k, sum(sum(n)) OVER w, rank() OVER (w RANGE UNBOUNDED PRECEDING), count(*) FILTER (WHERE k > 1) OVER () FROM plain GROUP BY k WINDOW w AS (ORDER BY k)
SELECT id, sum(n) OVER (ORDER BY k GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING), count(*) OVER (ORDER BY k DESC RANGE 2 PRECEDING) FROM plain
SELECT id FROM plain WHERE (k, tag) IN ((1, 'ams'), (2, 'fra')) OR (k, id) >= (5, 10) OR (up, k) <> (true, 0) IS UNKNOWN
WITH RECURSIVE r(i, f) AS (SELECT 1, 1::int8 UNION ALL SELECT i + 1, f * i FROM r WHERE i < 9) SELECT sum(i) / 4, max(f) FROM r
WITH plain(a) AS MATERIALIZED (SELECT k FROM plain WHERE up), b AS (SELECT a FROM plain) SELECT count(*) FROM b UNION ALL SELECT count(*) FROM public.plain
(SELECT id FROM plain ORDER BY id LIMIT 3) UNION ALL (SELECT NULL) UNION SELECT '7' INTERSECT SELECT id FROM lookup ORDER BY id DESC
SELECT ((SELECT max(k) FROM plain) + 1), ((SELECT 1) UNION (SELECT 1)), EXISTS (SELECT * FROM lookup)
VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC
SELECT * FROM generate_series(1, 7, 3) g, unnest(ARRAY['a', NULL]) AS u(letter), generate_series(g, 4) h
SELECT * FROM generate_series(DATE '2027-01-31', DATE '2027-05-01', '1 month')
SELECT trim(BOTH 'a' FROM tag), trim(LEADING FROM note), substring(tag FOR 2), text(addr), concat(up, d, seen, net), concat_ws(NULL, 1), tag::varchar(2)::text FROM plain
SELECT -2 ^ 2, 2 + 3 * 4 % 5, - 2147483648, NOT 1 = 2 IS NULL, 1 <-1, 'a' || 1 + 2, 1 BETWEEN 0 AND 2 AND false
SELECT tag, count(*) FROM plain GROUP BY ALL ORDER BY ALL  -- SELECT tag, count(*) FROM plain GROUP BY 1 ORDER BY 1, 2
FROM lookup WHERE up  -- SELECT * FROM lookup WHERE up
SELECT k + 1 AS next, count(*) FILTER (up) AS c FROM plain WHERE next > 2 GROUP BY next HAVING c > 1  -- SELECT k + 1 AS next, count(*) FILTER (WHERE up) AS c FROM plain WHERE k > 1 GROUP BY 1 HAVING count(*) FILTER (WHERE up) > 1
SELECT id FROM plain QUALIFY row_number() OVER (PARTITION BY k ORDER BY id) = 1  -- SELECT min(id) AS id FROM plain GROUP BY k
SELECT if(up, k, 0.5) AS a, ifnull(k, 9)::DOUBLE AS b, seen + INTERVAL 5 MINUTE AS c FROM plain  -- SELECT CASE WHEN up THEN k ELSE 0.5 END AS a, coalesce(k, 9)::float8 AS b, seen + '5 min' AS c FROM plain
SELECT range FROM range(2, 9, 3)  -- SELECT generate_series(2::int8, 8, 3) AS range
SELECT count(*) FROM plain WHERE net LIKE '10.%'  -- SELECT count(*) FROM plain WHERE net::text LIKE '10.%'
SELECT k, string_agg(DISTINCT tag, ',') FROM plain GROUP BY k
SELECT id, (SELECT max(n) FROM lookup WHERE k = plain.k AND tag <> note), (SELECT count(*) FROM (SELECT k AS other FROM lookup) l WHERE other = k) FROM plain
SELECT id, 200::int2 * 1000, coalesce(price, '10'::numeric) FROM wild WHERE d = ANY (ARRAY['NaN'::float, 0.1, 0.5])
