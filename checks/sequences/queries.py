"""One query for each of LAG, SESSION, ASOF JOIN, patterns, approximate percentiles and times, and the same for DuckDB.

DuckDB's has the window first. It reads m (ts, source, target, rtt_us, prefix) and r (ts, prefix, origin_as, as_path), with times in milliseconds.
late (ts, prefix, origin_as) has the late routes that reached the table, each just before the first window that sees it.
"""
VIEWS = "CREATE VIEW origins AS SELECT ts, prefix, origin_as FROM route_changes; CREATE VIEW losses AS SELECT ts, target FROM measurements WHERE rtt_us IS NULL;"
QUERIES = {
    "plain": ("SELECT COUNT(*) AS n FROM measurements HAVING n > 0", "SELECT ts // 1000, COUNT(*) FROM m GROUP BY 1"),
    "jitter": ("""SELECT COUNT(step) AS n, SUM(step) AS total FROM (SELECT ABS(rtt_us - LAG(rtt_us) OVER (
                  PARTITION BY source, target ORDER BY ts RANGE INTERVAL '10' SECOND PRECEDING)) AS step FROM measurements) HAVING n > 0""",
               """SELECT ts // 1000, COUNT(step) AS n, SUM(step) FROM (SELECT ts, CASE WHEN ts - lag(ts) OVER w <= 10000 THEN abs(rtt_us - lag(rtt_us) OVER w) END AS step
                  FROM m WINDOW w AS (PARTITION BY source, target ORDER BY ts, rtt_us)) GROUP BY 1 HAVING n > 0"""),
    "outages": ("""SELECT COUNT(*) AS n, SUM(lost) AS lost, SUM(lasted) AS lasted FROM (SELECT COUNT(*) AS lost, window_end - window_start AS lasted
                   FROM SESSION(TABLE losses, DESCRIPTOR(ts), DESCRIPTOR(target), INTERVAL '2' SECOND, INTERVAL '8' SECOND)
                   GROUP BY target, window_start, window_end) HAVING n > 0""",
                """WITH gaps AS (SELECT ts, target, COALESCE(ts - lag(ts) OVER (PARTITION BY target ORDER BY ts) >= 2000, true) AS begins FROM m WHERE rtt_us IS NULL),
                   runs AS (SELECT *, max(ts) FILTER (begins) OVER (PARTITION BY target ORDER BY ts) AS began FROM gaps),
                   cuts AS (SELECT *, least(max(ts) OVER (PARTITION BY target, began) + 2000,
                            CASE WHEN ts < began // 1000 * 1000 + 8000 THEN began // 1000 * 1000 + 8000 ELSE (ts // 8000 + 1) * 8000 END) AS ends FROM runs)
                   SELECT (ends - 1) // 1000, COUNT(*), SUM(lost), SUM(lasted)
                   FROM (SELECT ends, COUNT(*) AS lost, ends - min(ts) AS lasted FROM cuts GROUP BY target, began, ends) GROUP BY 1"""),
    "by_origin": ("""SELECT COUNT(*) AS n, SUM(origin_as) AS total FROM measurements m
                     ASOF JOIN origins r ON PREFIX(m.target, 24, 48) = r.prefix AND m.ts >= r.ts HAVING n > 0""",
                  """SELECT m.ts // 1000, COUNT(*), SUM(origin_as) FROM m
                     ASOF JOIN (SELECT ts, prefix, min(origin_as) AS origin_as FROM (SELECT ts, prefix, origin_as FROM r UNION ALL FROM late) GROUP BY ALL) r ON m.prefix = r.prefix AND m.ts >= r.ts GROUP BY 1"""),
    "transit": (r"SELECT COUNT(*) AS n FROM route_changes WHERE REGEXP_MATCHES(as_path, '\b(174|3356) \d+ \d+$') HAVING n > 0",
                r"SELECT ts // 1000, COUNT(*) FROM r WHERE regexp_matches(as_path, '\b(174|3356) \d+ \d+$') GROUP BY 1"),
    "exact": ("SELECT source, QUANTILE_DISC(rtt_us, 0.75) AS p FROM measurements GROUP BY source",
              "SELECT ts // 1000, source, quantile_disc(rtt_us, 0.75) FROM m GROUP BY ALL"),
    "approximate": ("SELECT source, APPROX_QUANTILE(rtt_us, 0.75) AS p FROM measurements GROUP BY source",
                    """SELECT w, source, p // step * step + step // 2 FROM (SELECT ts // 1000 AS w, source, quantile_disc(rtt_us, 0.75) AS p,
                       1 << (length(bin(p)) - 7) AS step FROM m GROUP BY 1, 2)"""),
    "times": ("SELECT SUM(ts - DATE_TRUNC('month', ts)) AS total FROM measurements HAVING COUNT(*) > 0",
              "SELECT ts // 1000, SUM(ts - epoch_ms(date_trunc('month', epoch_ms(ts)))) FROM m GROUP BY 1"),
}
SCRIPT = VIEWS + "".join(f"CREATE QUERY {name} AS {texts[0]};\n" for name, texts in QUERIES.items())


def expected(duck, name):
    windows = {}
    for window, *row in duck.sql(QUERIES[name][1]).fetchall():
        windows.setdefault(window, []).append(row)
    return windows


def wrong(events, windows):
    return [(event, windows.get(event["window"])) for event in events
            if sorted(list(row.values()) for row in event["rows"]) != sorted(windows.get(event["window"], []))]
