"""The tasks of Nexmark's 24 queries and of Arroyo's tests of windows, each in Braid's dialect and then in DuckDB's.

DuckDB's has the window first. Its tables have times in milliseconds, and w, a row's second. `seconds` lists the windows that are compared.
Where the original keeps a result up to date for ever, a window of a minute stands in, which here has all rows so far.
Queries 18 and 19 leave out some auctions, since a cluster delivers 10,000 rows of a window."""


def tumble(table, seconds):
    return f"TUMBLE(TABLE {table}, DESCRIPTOR(ts), {interval(seconds)})"


def hop(table, slide, size):
    return f"HOP(TABLE {table}, DESCRIPTOR(ts), {interval(slide)}, {interval(size)})"


def interval(seconds):
    return next(f"INTERVAL '{seconds // n}' {unit}" for n, unit in ((86400, "DAY"), (3600, "HOUR"), (60, "MINUTE"), (1, "SECOND")) if seconds % n == 0)


def session(table, key, gap):
    return f"SESSION(TABLE {table}, DESCRIPTOR(ts), {f'DESCRIPTOR({key}),' if key else ''} INTERVAL '{gap}' SECOND, INTERVAL '10' MINUTE)"


def hopped(table, slide, size):
    """For DuckDB: each row once for each window that has it, from s until e."""
    return f"""(SELECT e // 1000 - 1 AS w, e - {size}000 AS s, * EXCLUDE w FROM (SELECT *, 1000 * unnest(range(
        (w - {size}) // {slide} * {slide} + {slide} + {size}, w + {size} + 1, {slide})) AS e FROM {table}))"""


def in_sessions(table, key, gap_ms):
    return f"""(SELECT (max(ts) + {gap_ms} - 1) // 1000 AS w, k, min(ts) AS s, max(ts) + {gap_ms} AS e, count(*) AS n FROM (
        SELECT *, count_if(begins) OVER (PARTITION BY k ORDER BY ts) AS number FROM (
        SELECT ts, {key} AS k, coalesce(ts - lag(ts) OVER (PARTITION BY {key} ORDER BY ts) >= {gap_ms}, true) AS begins FROM {table})) GROUP BY k, number)"""


def alike(select):
    return "SELECT " + select, "SELECT w, " + select


BIDS, DUCK_BIDS = hop("bid", 1, 60), "(SELECT x.w, b.* EXCLUDE w FROM seconds x JOIN bid b ON b.w <= x.w)"
WINS = """SELECT {w} a.id, a.seller, a.category, a.expires, b.bidder, b.price FROM {bids} b JOIN {auctions} a ON a.id = b.auction {known}
    WHERE b.at_ms BETWEEN a.at_ms AND a.expires QUALIFY ROW_NUMBER() OVER (PARTITION BY {w} a.id ORDER BY b.price DESC, b.at_ms) = 1"""
WON = WINS.format(w="", bids=BIDS, auctions="LATEST(TABLE auction, DESCRIPTOR(ts), DESCRIPTOR(id))", known="")
DUCK_WON = WINS.format(w="b.w,", bids=DUCK_BIDS, auctions="auction", known="AND a.w < b.w")
BANDS = ", ".join(f"COUNT({what}) FILTER (WHERE {band})" for what in ("*", "DISTINCT bidder", "DISTINCT auction")
                  for band in ("price > 0", "price < 10000", "price BETWEEN 10000 AND 999999", "price >= 1000000"))
PRICES = "COUNT(*), COUNT(*) FILTER (WHERE price < 10000), MIN(price), MAX(price), AVG(price), SUM(price)"
DAY, DUCK_DAY = "DATE_TRUNC('day', ts)", "ts // 86400000 * 86400000"
PART_OF_DAY = "CASE WHEN {0} BETWEEN 8 AND 18 THEN 'day' WHEN {0} IN (7, 19) THEN 'twilight' ELSE 'night' END"
DEAR = "auction, 0.908 * price, {}, CHAR_LENGTH(url) - CHAR_LENGTH(REPLACE(url, 'c', '')) FROM bid WHERE 0.908 * price BETWEEN 1000000 AND 50000000"
CHANNEL = "'(&|^)channel_id=([^&]*)'"

NEXMARK_STREAMS = {
    "person": ("id BIGINT, name VARCHAR, province VARCHAR",
               "SELECT $T + i * 100 AS ts, i AS id, 'p' || i AS name, ['OR', 'ID', 'CA', 'WA', 'AZ'][1 + i % 5] AS province FROM range(400) t(i)"),
    "auction": ("at_ms BIGINT, id BIGINT, seller BIGINT, category BIGINT, expires BIGINT",
                """SELECT $T + i * 33 AS ts, ts AS at_ms, i AS id, skewed(i * 33 // 100) AS seller, 10 + i % 5 AS category,
                ts + (random() * 9000)::BIGINT AS expires FROM range(1200) t(i)"""),
    "bid": ("at_ms BIGINT, auction BIGINT, bidder BIGINT, price BIGINT, channel VARCHAR, url VARCHAR",
            """SELECT $T + i * 2 AS ts, ts AS at_ms, i * 2 // 33 - skewed(i * 2 // 33) AS auction, skewed(i // 50) AS bidder, (100 * pow(1e6, random()))::BIGINT AS price,
            ['Apple', 'Baidu', 'c' || i % 7][1 + i % 3] AS channel,
            'https://x/' || i % 9 || '/c/' || i % 4 || '/item?q=1' || if(random() < .8, '&channel_id=' || i % 99, '') AS url FROM range(19800) t(i)"""),
}

NEXMARK = {
    "q0": alike("ts, auction, bidder, price FROM bid"),
    "q1": alike("ts, auction, 0.908 * price FROM bid"),
    "q2": alike("auction, price FROM bid WHERE MOD(auction, 123) = 0"),
    "q3": ("SELECT p.name, a.id FROM auction a ASOF JOIN person p ON p.id = a.seller AND a.ts >= p.ts WHERE category = 10 AND province IN ('OR', 'ID', 'CA')",
           "SELECT a.w, p.name, a.id FROM auction a JOIN person p ON p.id = a.seller WHERE category = 10 AND province IN ('OR', 'ID', 'CA')"),
    "q4": (f"SELECT category, AVG(price) FROM ({WON}) GROUP BY category", f"SELECT w, category, avg(price) FROM ({DUCK_WON}) GROUP BY ALL"),
    "q5": (f"WITH counts AS (SELECT auction, COUNT(*) AS n FROM {hop('bid', 2, 10)} GROUP BY auction) SELECT * FROM counts WHERE n >= (SELECT MAX(n) FROM counts)",
           f"SELECT w, auction, count(*) AS n FROM {hopped('bid', 2, 10)} GROUP BY 1, 2 QUALIFY n = max(n) OVER (PARTITION BY w)"),
    "q6": (f"""SELECT seller, AVG(price) FROM (SELECT * FROM ({WON}) WHERE expires < EPOCH_MS(THIS_SECOND())
           QUALIFY ROW_NUMBER() OVER (PARTITION BY seller ORDER BY expires DESC, id) <= 10) GROUP BY seller""",
           f"""SELECT w, seller, avg(price) FROM (FROM ({DUCK_WON}) WHERE expires < w * 1000
           QUALIFY row_number() OVER (PARTITION BY w, seller ORDER BY expires DESC, id) <= 10) GROUP BY ALL"""),
    "q7": (f"SELECT auction, bidder, price FROM {tumble('bid', 10)} QUALIFY RANK() OVER (ORDER BY price DESC) = 1",
           f"SELECT w, auction, bidder, price FROM {hopped('bid', 10, 10)} QUALIFY price = max(price) OVER (PARTITION BY w)"),
    "q8": (f"SELECT DISTINCT p.id, p.name, p.window_start FROM {tumble('person', 10)} p JOIN {tumble('auction', 10)} a ON a.seller = p.id AND a.window_start = p.window_start",
           f"SELECT DISTINCT p.w, p.id, p.name, p.s FROM {hopped('person', 10, 10)} p JOIN {hopped('auction', 10, 10)} a ON a.seller = p.id AND a.s = p.s"),
    "q9": (WON, DUCK_WON),
    "q10": (f"SELECT auction, price, {DAY}, EXTRACT(HOUR FROM ts), EXTRACT(MINUTE FROM ts) FROM bid",
            f"SELECT w, auction, price, {DUCK_DAY}, hour(epoch_ms(ts)), minute(epoch_ms(ts)) FROM bid"),
    "q11": (f"SELECT bidder, window_start, window_end, COUNT(*) FROM {session('bid', 'bidder', 10)} GROUP BY 1, 2, 3", "FROM " + in_sessions("bid", "bidder", 10000)),
    "q12": (f"SELECT bidder, window_start, COUNT(*) FROM {tumble('bid', 10)} GROUP BY 1, 2", f"SELECT w, bidder, s, count(*) FROM {hopped('bid', 10, 10)} GROUP BY ALL"),
    "q13": alike("auction, price, label FROM bid JOIN (VALUES (0, 'a'), (1, 'b'), (3, 'c')) AS side (k, label) ON MOD(auction, 5) = k"),
    "q14": ("SELECT " + DEAR.format(PART_OF_DAY.format("EXTRACT(HOUR FROM ts)")), "SELECT w, " + DEAR.format(PART_OF_DAY.format("hour(epoch_ms(ts))"))),
    **{name: (f"SELECT {key} {DAY}, {values} FROM {BIDS} GROUP BY {key} {DAY}", f"SELECT w, {key} {DUCK_DAY}, {values} FROM {DUCK_BIDS} GROUP BY ALL")
       for name, key, values in (("q15", "", BANDS), ("q16", "channel,", BANDS), ("q17", "auction,", PRICES))},
    "q18": ("SELECT bidder, auction, price FROM LATEST(TABLE bid, DESCRIPTOR(ts), DESCRIPTOR(bidder, auction)) WHERE auction % 2 = 0",
            f"SELECT w, bidder, auction, arg_max(price, ts) FROM {DUCK_BIDS} WHERE ts < w * 1000 AND auction % 2 = 0 GROUP BY ALL"),
    "q19": (f"SELECT auction, price, ROW_NUMBER() OVER (PARTITION BY auction ORDER BY price DESC) AS place FROM {BIDS} QUALIFY place <= 10 AND auction < 900",
            f"SELECT w, auction, price, row_number() OVER (PARTITION BY w, auction ORDER BY price DESC) AS place FROM {DUCK_BIDS} QUALIFY place <= 10 AND auction < 900"),
    "q20": ("SELECT bidder, price, a.id, seller FROM bid b ASOF JOIN auction a ON a.id = b.auction AND b.ts >= a.ts WHERE category = 10",
            "SELECT b.w, bidder, price, a.id, seller FROM bid b JOIN auction a ON a.id = b.auction WHERE category = 10"),
    "q21": alike(f"""auction, CASE LOWER(channel) WHEN 'apple' THEN '0' WHEN 'baidu' THEN '3' ELSE REGEXP_EXTRACT(url, {CHANNEL}, 2) END
                 FROM bid WHERE REGEXP_MATCHES(url, {CHANNEL}) OR LOWER(channel) IN ('apple', 'baidu')"""),
    "q22": alike("auction, SPLIT_PART(url, '/', 4), SPLIT_PART(url, '/', 5), SPLIT_PART(url, '/', 6) FROM bid"),
    "q23": (f"""SELECT p.name, COUNT(*), SUM(b.price + a.id) FROM {BIDS} b JOIN {hop('person', 1, 60)} p ON p.id = b.bidder
            JOIN {hop('auction', 1, 60)} a ON a.seller = b.bidder GROUP BY p.name""",
            f"""SELECT b.w, p.name, count(*), sum(b.price + a.id) FROM {DUCK_BIDS} b JOIN person p ON p.id = b.bidder
            JOIN auction a ON a.seller = b.bidder AND a.w <= b.w GROUP BY ALL"""),
}

TICK_STREAMS = {"tick": ("n BIGINT, k BIGINT, odd BIGINT", "SELECT $T + 200 * i AS ts, i AS n, if(i % 10 = 0, 0, i) AS k, i % 2 AS odd FROM range(100) t(i)")}
SECONDLY = f"(SELECT window_start, n FROM {tumble('tick', 1)} GROUP BY 1, 2)"

ARROYO_SHORT = {
    "session_window": (f"SELECT k, window_start, window_end, COUNT(*) FROM {session('tick', 'k', 20)} GROUP BY 1, 2, 3", "FROM " + in_sessions("tick", "k", 20000)),
    "global_session_window": (f"SELECT 0, window_start, window_end, COUNT(*) FROM {session('tick', None, 20)} GROUP BY 2, 3", "FROM " + in_sessions("tick", "0", 20000)),
    "session_window_short_gap": (f"SELECT odd, window_start, window_end, COUNT(*) FROM {session('tick', 'odd', 0.5)} GROUP BY 1, 2, 3", "FROM " + in_sessions("tick", "odd", 500)),
    "session_window_nested_aggregate": (f"""SELECT window_start, window_end, COUNT(*), SUM(c)
        FROM (SELECT n, window_start, window_end, COUNT(*) AS c FROM {session('tick', 'n', 2)} GROUP BY 1, 2, 3) GROUP BY 1, 2""",
        f"SELECT w, s, e, count(*), sum(n) FROM {in_sessions('tick', 'n', 2000)} GROUP BY ALL"),
    "sliding_window_end": (f"SELECT window_start, window_end, COUNT(*), MIN(n), MAX(n) FROM {hop('tick', 2, 10)} GROUP BY 1, 2",
                           f"SELECT w, s, e, count(*), min(n), max(n) FROM {hopped('tick', 2, 10)} GROUP BY ALL"),
    "offset_impulse_join": (f"SELECT b.window_start, a.n FROM {SECONDLY} a JOIN {SECONDLY} b ON a.n = b.n", "SELECT w, w * 1000, n FROM tick"),
}

RIDE_STREAMS = {"ride": ("driver BIGINT, kind VARCHAR", """SELECT $T + i * 3000 AS ts, skewed(100) AS driver,
    CASE i // 1200 % 4 WHEN 0 THEN 'pickup' WHEN 1 THEN 'dropoff' ELSE if(random() < .5, 'pickup', 'dropoff') END AS kind FROM range(10000) t(i)""")}
HOURS, DUCK_HOURS, MONTH = tumble("ride", 3600), hopped("ride", 3600, 3600), 30 * 86400


def busiest(slide):
    return (f"SELECT driver, COUNT(*) AS n, window_start FROM {hop('ride', slide, 3600)} GROUP BY 1, 3 QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start ORDER BY COUNT(*) DESC, driver DESC) = 1",
            f"SELECT w, driver, count(*) AS n, s FROM {hopped('ride', slide, 3600)} GROUP BY 1, 2, 4 QUALIFY row_number() OVER (PARTITION BY w ORDER BY n DESC, driver DESC) = 1")


def joined(kind):
    sides = [f"(SELECT window_start AS s, COUNT(DISTINCT driver) AS n FROM {HOURS} WHERE kind = '{each}' GROUP BY 1)" for each in ("pickup", "dropoff")]
    return (f"SELECT COALESCE(a.s, b.s), a.n, b.n AS m FROM {sides[0]} a {kind} JOIN {sides[1]} b ON a.s = b.s",
            f"""FROM (SELECT w, s, nullif(count(DISTINCT driver) FILTER (kind = 'pickup'), 0) AS a, nullif(count(DISTINCT driver) FILTER (kind = 'dropoff'), 0) AS b
            FROM {DUCK_HOURS} GROUP BY ALL) WHERE '{kind}' = 'FULL' OR a + b > 0""")


ARROYO_LONG = {
    "hourly_by_event_type": (f"SELECT kind, window_start, COUNT(*) FROM {HOURS} GROUP BY 1, 2", f"SELECT w, kind, s, count(*) FROM {DUCK_HOURS} GROUP BY ALL"),
    "tight_watermark": (f"SELECT window_end, COUNT(*) FROM {HOURS} GROUP BY 1", f"SELECT w, e, count(*) FROM {DUCK_HOURS} GROUP BY ALL"),
    "most_active_driver_last_hour": busiest(60),
    "most_active_driver_last_hour_unaligned": busiest(2400),
    "reinvoke_window_function": (f"""WITH busy AS (SELECT THIS_SECOND() AS ts, driver FROM {HOURS} WHERE kind = 'pickup' GROUP BY driver HAVING COUNT(*) > 2)
        SELECT window_start, COUNT(DISTINCT driver) FROM {tumble('busy', 3600)} GROUP BY 1""",
        f"SELECT w, s, count(*) FROM (SELECT w, s FROM {DUCK_HOURS} WHERE kind = 'pickup' GROUP BY w, s, driver HAVING count(*) > 2) GROUP BY ALL"),
    "windowed_inner_join": joined("INNER"),
    "windowed_outer_join": joined("FULL"),
}
ARROYO_MONTH = {
    "month_loose_watermark": (f"SELECT window_start, COUNT(*) FROM {tumble('ride', MONTH)} GROUP BY 1", f"SELECT w, s, count(*) FROM {hopped('ride', MONTH, MONTH)} GROUP BY ALL")}

REFUSED = {"session_window_short_gap": "whole seconds", "reinvoke_window_function": "reach back over 3600 seconds"}
