#!/usr/bin/env python3
"""sql-against-postgres.py SEED SECONDS QUERIES [late] [faults] [slices] [changes] [feeds] [wide] [files]: drawn queries, checked against PostgreSQL.

Each query nests windows, tables, sessions, rankings, joins and subqueries. PostgreSQL computes each step as a table with a column `w` for the
window. Four sites in three regions must give the same rows, and so must `braid run` on their export. It needs PostgreSQL and psycopg2.

  late     Sites also get backlogs, and some queries allow lateness.
  faults   Nodes are killed and restarted, one at a time, and once all together. Input is kept for two minutes.
  slices   Stages are split and merged.
  changes  Queries are replaced, and copies are created later, by texts that mean the same.
  feeds    Queries have regional feeds, which are checked too.
  wide     Each second has over 12,000 keys. Queries then join only tables. Give few SECONDS.
  files    Only `braid run` is checked, on SECONDS of drawn input. The cluster just says which queries it accepts."""
import itertools, re, psycopg2, psycopg2.extras
from rig import *

own_network()
draw, SECONDS, QUERIES, MODES = random.Random(int(sys.argv[1])), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4:]
pick, ids = lambda *options: draw.choice(options), itertools.count()
SITES = {"ams": ["s", "r"], "fra": ["s"], "nyc": ["s", "r"], "tyo": ["s"]}
COLUMNS = ["ts", "site", "region", "k", "v", "t", "a"]
ALL, LATENESS = ", ".join(COLUMNS), 5
FIXED = "VALUES (1, 10, 'a', '10.0.0.0/8'), (2, NULL, 'b', '10.1.0.0/16'), (2, 5, NULL, '10.1.0.0/16'), (NULL, 7, 'é', '::/0'), (9, 1, '', '10.1.1.0/24')"
SQL = "".join(f"CREATE STREAM {name} (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT, t VARCHAR, a CIDR);\n" for name in "sr")
SQL += f"CREATE TABLE fixed (k BIGINT, v BIGINT, t VARCHAR, a CIDR) AS {FIXED};\n"
SQL += "CREATE TABLE keyed (k BIGINT, v BIGINT, t VARCHAR, a CIDR, PRIMARY KEY (k, a));\n"
KEYED = "INSERT INTO keyed VALUES (1, 3, 'a', '10.0.0.0/8'), (2, NULL, 'b', '10.1.0.0/16'), (2, 5, NULL, '::/0'), (3, 1, '', '10.1.1.0/24');\n"
PREFIXES = [None, "10.0.0.0/8", "10.1.0.0/16", "10.1.1.0/24", "10.1.1.7/32", "10.2.0.0/24", "192.0.2.0/25", "0.0.0.0/0", "2001:db8::/32", "2001:db8:1::/48"]


class Step:
    """Rows with COLUMNS, in both dialects. The texts call their inputs {0} and {1}."""

    def __init__(self, ours, theirs, *inputs, by_row=False, table_of=None):
        self.name, self.ours, self.theirs, self.inputs, self.table_of = f"x{next(ids)}", ours, theirs, inputs, table_of
        self.by_row = by_row and all(each.by_row for each in inputs)

    def steps(self):
        return list(dict.fromkeys([*(step for each in self.inputs for step in each.steps()), self]))

    def has_baseline(self):
        return any(step.table_of is not None and not step.inputs[step.table_of].by_row for step in self.steps())

    def text(self):
        items = ",\n  ".join(f"{step.name} AS ({step.ours.format(*(each.name for each in step.inputs))})" for step in self.steps())
        return f"WITH {items}\n  SELECT * FROM {self.name}"


def select(table="", **given):
    return ", ".join(f"{given.get(column, table + column)} AS {column}" for column in COLUMNS)


def span(seconds):
    return f"INTERVAL '{seconds}' SECOND"


def condition(table=""):
    return pick("@v > 3", "@v IS NULL", "@v IS NOT NULL", "@k <> 2", "@k IN (1, 3, 4)", "@k IS DISTINCT FROM 1", "@t < 'b'", "(@v < 5 OR @t = 'a')",
                "@region = 'europe'", "@site <> 'ams'", "@site IN ('fra', 'nyc')", "@region <> 'asia'", "@site LIKE '%a%'", "(@site = 'tyo' OR @k = 1)",
                "@region IS DISTINCT FROM 'america'", "FAMILY(@a) = 4", "@v % 2 = 0", "COALESCE(@k, 0) < 3", "@region = 'asia'").replace("@", table)


def scan():
    stream = pick("s", "s", "r")
    return Step(f"SELECT {ALL} FROM {stream}", f"SELECT w, {ALL} FROM INPUT WHERE stream = '{stream}'", by_row=True)


def filtered(x):
    text = f"SELECT * FROM {{0}} WHERE {condition()}"
    return Step(text, text, x, by_row=True)


def computed(x):
    columns = select(**pick({"k": "k % 2"}, {"v": "COALESCE(v, 0) + k"}, {"t": "t || site"}, {"k": "v % 5", "v": "k"}, {"v": "CASE WHEN t IS NULL THEN 1 ELSE v END"}, {"v": "1"}))
    return Step(f"SELECT {columns} FROM {{0}}", f"SELECT w, {columns} FROM {{0}}", x, by_row=True)


def aggregate():
    same = pick("COUNT(*)", "SUM(v)", "MIN(v)", "MAX(v)", "COUNT(DISTINCT v)", "SUM(DISTINCT v)", "COUNT(*) - COUNT(v)", "COUNT(DISTINCT t)",
                f"SUM(v) FILTER (WHERE {condition()})", "PERCENTILE_DISC(0.75) WITHIN GROUP (ORDER BY v)", "COUNT(DISTINCT a)")
    return pick(*[(same, same)] * 5, ("ARG_MAX(v, ts)", "(array_agg(v ORDER BY ts DESC, v) FILTER (WHERE v IS NOT NULL))[1]"),
                ("ARG_MIN(v, t)", "(array_agg(v ORDER BY t, v) FILTER (WHERE v IS NOT NULL AND t IS NOT NULL))[1]"))


def some_keys():
    return pick(["k"], ["k"], ["k", "region"], ["k", "site"], ["region"], ["site", "region"], ["t"], ["a"], ["k", "t"], ["a", "region"])


def grouped(x, ours="{0}", theirs="{0}", bounds=(), keys=None):
    keys, (our_value, their_value) = keys or some_keys(), aggregate()
    others = {column: f"{pick('MIN', 'MAX')}({column})" for column in COLUMNS if column not in keys}
    our_time, their_time = pick(("THIS_SECOND()", "w * 1000"), *[("MAX(ts)", "MAX(ts)")] * (ours == "{0}"))
    if bounds and draw.random() < 0.3:
        our_value, their_value = (f"{value} + (window_end - MAX(ts)) + 2 * (MIN(ts) - window_start)" for value in (our_value, their_value))
    by = ", ".join([*keys, *bounds])
    return Step(f"SELECT {select(**{**others, 'ts': our_time, 'v': our_value})} FROM {ours} GROUP BY {by}",
                f"SELECT w, {select(**{**others, 'ts': their_time, 'v': f'({their_value})::bigint'})} FROM {theirs} GROUP BY w, {by}", x)


def losses(x):
    """Ranking these by v may be done first."""
    text = (select(ts="NOW", site="MIN(site)", region="MAX(region)", v="COUNT(*) - COUNT(v)", t="MAX(t)", a="MIN(a)")
            + f" FROM {{0}} GROUP BY k HAVING COUNT(*) - COUNT(v) > {pick(0, 0, 1)}")
    return Step("SELECT " + text.replace("NOW", "THIS_SECOND()"), "SELECT w, " + text.replace("NOW", "w * 1000").replace("BY k", "BY w, k"), x)


def window(long=False):
    size, slide, delay, offset = pick(*[3720, 7200, 86400] if long else [1, 2, 3, 5, 12]), 1, 0, pick(0, 0, 1, -1)
    kind = pick("HOP", "LAGGED", *["TUMBLE"] * (not long))
    if kind == "LAGGED":
        delay, offset = 1 if long else pick(1, 1, 2, 4), 0
        lengths = size, delay
    elif kind == "HOP":
        slide = pick(1, 1, 2, 3)
        lengths = slide, size, offset
    else:
        slide, lengths = size, (size, offset)
    start = f"(n + 1 - {delay + size})"
    return (f"{kind}(TABLE {{0}}, DESCRIPTOR(ts), {', '.join(map(span, lengths))})",
            f"(SELECT n AS w, {ALL}, {start} * 1000 AS window_start, ({start} + {size}) * 1000 AS window_end"
            f" FROM windows JOIN {{0}} ON w BETWEEN {start} AND n - {delay} WHERE ({start} - ({offset})) % {slide} = 0) z")


def windowed(x):
    return grouped(x, *window(), pick((), ("window_start", "window_end")))


def long_windowed(x):
    return grouped(x, *window(long=True))


def as_of_now():
    aged = pick(0, 1)
    return select(ts="THIS_SECOND()", v="v" + " + (THIS_SECOND() - ts) / 500" * aged), select(ts="w * 1000", v="v" + " + (w * 1000 - ts) / 500" * aged)


def recent(x):
    (ours, theirs), (our_columns, their_columns) = window(), as_of_now()
    return Step(f"SELECT {our_columns} FROM {ours}", f"SELECT w, {their_columns} FROM {theirs}", x)


def latest(x):
    keys, (ours, theirs) = ", ".join(some_keys()), as_of_now()
    return Step(f"SELECT {ours} FROM LATEST(TABLE {{0}}, DESCRIPTOR(ts), DESCRIPTOR({keys}))",
                f"SELECT w, {theirs} FROM (SELECT DISTINCT ON (n, {keys}) n AS w, {ALL} FROM windows JOIN"
                f" (SELECT DISTINCT ON (w, {keys}) * FROM {{0}} ORDER BY w, {keys}, ts DESC, {ALL}) y ON w < n ORDER BY n, {keys}, ts DESC, {ALL}) z", x, table_of=0)


def sessions(x):
    keys, gap = some_keys(), pick(1, 2)
    longest, by = gap + pick(1, 3, 8), ", ".join(keys)
    marked = f"SELECT *, (ts - LAG(ts) OVER (PARTITION BY {by} ORDER BY ts) >= {gap}000)::int AS opens FROM {{0}}"
    runs = f"SELECT *, COALESCE(SUM(opens) OVER (PARTITION BY {by} ORDER BY ts), 0) AS run FROM ({marked}) z"
    ends = f"SELECT *, MIN(w) OVER o + {longest} AS cut, MAX(ts) OVER o + {gap}000 AS done FROM ({runs}) z WINDOW o AS (PARTITION BY {by}, run)"
    pieces = f"SELECT *, LEAST(done, 1000 * CASE WHEN w < cut THEN cut ELSE (w / {longest} + 1) * {longest} END) AS window_end FROM ({ends}) z"
    theirs = f"(SELECT (window_end - 1) / 1000 AS w, {ALL}, MIN(ts) OVER (PARTITION BY {by}, window_end) AS window_start, window_end FROM ({pieces}) z) z"
    return grouped(x, f"SESSION(TABLE {{0}}, DESCRIPTOR(ts), DESCRIPTOR({by}), {span(gap)}, {span(longest)})", theirs, ("window_start", "window_end"), keys)


def order():
    return pick("v DESC NULLS LAST", "v", "t DESC NULLS FIRST", "ts DESC", "a, v NULLS FIRST")


def ranked(x):
    function, test = pick("ROW_NUMBER", "RANK", "DENSE_RANK"), pick("= 1", "<= 2", "= 2", "> 1", "< 3")
    over = pick("", *[f"PARTITION BY {', '.join(some_keys())}"] * 2) + " ORDER BY " + order()
    return Step(f"SELECT * FROM {{0}} QUALIFY {function}() OVER ({over}) {test}",
                f"SELECT w, {ALL} FROM (SELECT *, {function}() OVER (PARTITION BY w{over.replace('PARTITION BY', ',')}{f', {ALL}' * (function == 'ROW_NUMBER')}) AS place"
                f" FROM {{0}}) z WHERE place {test}", x)


def limited(x):
    by, most, skipped = order(), pick(1, 3, 6), pick(0, 0, 2)
    return Step(f"SELECT * FROM {{0}} ORDER BY {by} LIMIT {most} OFFSET {skipped}",
                f"SELECT z.* FROM windows, LATERAL (SELECT * FROM {{0}} WHERE w = n ORDER BY {by}, {ALL} LIMIT {most} OFFSET {skipped}) z", x)


def lagging(x):
    back, reach, over = pick(1, 1, 3), pick(1, 2, 6), f"PARTITION BY {', '.join(some_keys())} ORDER BY ts"
    return Step(f"SELECT {select(v=f'LAG(v, {back}, -1) OVER ({over} RANGE {span(reach)} PRECEDING)')} FROM {{0}}",
                f"SELECT w, {select(v=f'CASE WHEN ts - LAG(ts, {back}) OVER o <= {reach}000 THEN LAG(v, {back}) OVER o ELSE -1 END')} FROM {{0}} WINDOW o AS ({over}, site, region, k, t, a, v)", x)


def pairing():
    key = pick("l.k = r.k", "l.k = r.k", "l.k IS NOT DISTINCT FROM r.k", "l.a = r.a", "l.t = r.t", "l.k = r.v", "r.a CONTAINS l.a")
    return key + pick("", "", " AND l.region = r.region", " AND l.site = r.site") + pick("", "", " AND l.v < r.v", " AND " + condition(pick("l.", "r.")))


def theirs_of(on):
    return "l.w = r.w AND " + on.replace("CONTAINS", ">>=")


def of_both():
    return {**{column: pick(f"l.{column}", f"l.{column}", f"r.{column}", f"COALESCE(l.{column}, r.{column})") for column in COLUMNS[1:]},
            "v": pick("r.v", "l.v + r.v", "COALESCE(l.v, 0) - COALESCE(r.v, 1)")}


def joined(x, y):
    kind, on, columns = pick("INNER", "LEFT", "RIGHT", "FULL"), pairing(), of_both()
    ours, theirs = pick(("THIS_SECOND()", "COALESCE(l.w, r.w) * 1000"), *[("l.ts", "l.ts")] * (kind in ("INNER", "LEFT")))
    return Step(f"SELECT {select(ts=ours, **columns)} FROM {{0}} l {kind} JOIN {{1}} r ON {on}",
                f"SELECT COALESCE(l.w, r.w) AS w, {select(ts=theirs, **columns)} FROM {{0}} l {kind} JOIN {{1}} r ON {theirs_of(on)}", x, y)


def longest_match(x, y):
    kind, more, columns = pick("INNER", "LEFT"), pick("", "", " AND l.v < r.v", " AND l.region = r.region", " AND " + condition("r.")), select("l.", **of_both())
    return Step(f"SELECT {columns} FROM {{0}} l {kind} JOIN {{1}} r ON LONGEST_MATCH(r.a, l.a){more}",
                f"SELECT l.w, {columns} FROM {{0}} l {kind} JOIN LATERAL (SELECT * FROM {{1}} r WHERE l.w = r.w AND r.a >>= l.a{more}"
                " ORDER BY masklen(r.a) DESC FETCH FIRST ROW WITH TIES) r ON TRUE", x, y)


def with_table(x):
    kind, on, columns = pick("INNER", "LEFT"), pick("l.k = r.k", "l.k = r.k", "r.a CONTAINS l.a", "l.a CONTAINS r.a"), select("l.", **pick({"v": "r.v"}, {"t": "r.t"}, {"k": "r.k"}))
    table = pick("fixed", "keyed", "keyed", "(SELECT k, MAX(v) AS v, MIN(t) AS t, MIN(a) AS a FROM keyed GROUP BY k)")
    text = pick(*[f"{columns} FROM {{0}} l {kind} JOIN {table} r ON {on}"] * 2, f"{columns} FROM {table} r JOIN {{0}} l ON {on}",
                f"{ALL} FROM {{0}} l WHERE EXISTS (SELECT * FROM {table} r WHERE {on})")
    return Step("SELECT " + text, "SELECT w, " + text.replace("CONTAINS", ">>="), x, by_row=True)


def subquery(x, y):
    on = pairing()
    value = f"(SELECT {pick('COUNT(*)', 'MAX(r.v)', 'COUNT(DISTINCT r.t)')} FROM {{1}} r WHERE ON)"
    columns, where, on = pick((select("l."), pick("", "NOT ") + "EXISTS (SELECT * FROM {1} r WHERE ON)", on), (select("l.", v=value), "TRUE", pick(on, condition("r."))),
                              (select("l."), f"l.k {pick('IN', 'NOT IN')} (SELECT r.k FROM {{1}} r WHERE ON)", condition("r.")))
    text = f"{columns} FROM {{0}} l WHERE {where}"
    return Step("SELECT " + text.replace("WHERE ON", "WHERE " + on), "SELECT l.w, " + text.replace("WHERE ON", "WHERE " + theirs_of(on)), x, y)


def as_of(x, _):
    y, kind, columns = pick(lambda step: step, filtered, computed, grouped)(scan()), pick("", "LEFT"), select("l.", **of_both())
    on = " AND ".join(f"l.{key} = r.{key}" for key in some_keys()) + f" AND l.ts {pick('>', '>=')} r.ts"
    return Step(f"SELECT {columns} FROM {{0}} l ASOF {kind} JOIN {{1}} r ON {on}",
                f"SELECT l.w, {columns} FROM {{0}} l {kind} JOIN LATERAL (SELECT * FROM ((SELECT * FROM {{1}} r WHERE r.w = l.w AND {on})"
                f" UNION ALL (SELECT * FROM {{2}} r WHERE r.w < l.w AND {on} ORDER BY ts DESC, {ALL} LIMIT 1)) r ORDER BY ts DESC, {ALL} LIMIT 1) r ON TRUE", x, y, y, table_of=2)


def union(x, y):
    kind = pick("ALL", "ALL", "")
    text = f"SELECT * FROM {{0}} UNION {kind} SELECT * FROM {{1}}"
    return Step(text, text, x, y, by_row=bool(kind))


def drawn(depth):
    if depth == 0:
        return scan()
    x = drawn(depth - 1)
    if "wide" in MODES and draw.random() < 0.4:
        return pick(limited, ranked)(pick(grouped, losses, losses)(x))
    if "wide" not in MODES and draw.random() < 0.33:
        return pick(joined, joined, joined, subquery, subquery, union, as_of, longest_match)(*draw.sample([x, pick(*x.steps()) if draw.random() < 0.3 else drawn(draw.randrange(depth))], 2))
    return pick(filtered, filtered, filtered, computed, grouped, grouped, losses, windowed, windowed, long_windowed, recent, latest, latest, sessions, ranked, limited, lagging, with_table)(x)


def table_of_rows():
    x = scan()
    for _ in range(pick(1, 2, 3)):
        x = pick(filtered, computed, with_table, with_table, with_table, lambda x: union(x, pick(filtered, with_table)(scan())))(x)
    return pick(lambda x: x, filtered, lambda x: joined(scan(), x))(latest(x))


def rows_between(begin, until):
    some = lambda *values: random.choice(values)
    key = lambda: random.randrange(30_000) + begin // 3000 % 5 * 20_000 if "wide" in MODES else some(None, 1, 2, 3, 4, 5, 6 + begin // 9000 % 9)
    if begin // 1000 % 17 > 13:
        return []
    return [{"ts": max(begin, random.randrange(begin, until) // 250 * 250), "k": key(), "v": some(None, None, *range(-2, 9)),
             "t": some(None, "", "a", "b", "é", "\uffee", "😀"), "a": some(*PREFIXES)} for _ in range(2500 if "wide" in MODES else some(0, 0, 1, 1, 3))]


class Model:
    def __init__(self, batches, first, last):
        connection = psycopg2.connect(host="127.0.0.1", port=Postgres().port, user="braid", dbname="postgres")
        connection.autocommit, self.made = True, set()
        self.cursor = connection.cursor()
        self.cursor.execute(f"""SET jit = off; SET statement_timeout = '8s'; SET synchronous_commit = off;
            CREATE TEMP TABLE windows AS SELECT n FROM generate_series({first}::bigint, {last}) n; ANALYZE windows;
            CREATE TEMP TABLE fixed (k bigint, v bigint, t text COLLATE "C", a inet); INSERT INTO fixed {FIXED};
            CREATE TEMP TABLE keyed (LIKE fixed); {KEYED}
            CREATE TEMP TABLE sent (stream text, arrived bigint, ts bigint, site text, region text, k bigint, v bigint, t text COLLATE "C", a inet)""")
        psycopg2.extras.execute_values(self.cursor, "INSERT INTO sent VALUES %s", [
            (stream, batch["arrived"] if row["ts"] // 1000 in batch["late_windows"] else row["ts"] // 1000, *({**batch, **row}[column] for column in COLUMNS))
            for stream, batch in batches for row in batch["rows"]])

    def table(self, step, lateness, region, for_table=False):
        """A table takes a late row in the window in which it arrives."""
        name = f"{step.name}_{lateness}_{region}_{for_table}"
        if name not in self.made:
            inputs = [self.table(each, lateness, region, for_table or (place == step.table_of and each.by_row)) for place, each in enumerate(step.inputs)]
            rows = f"(SELECT GREATEST(ts / 1000, arrived - {lateness}) AS w, * FROM sent WHERE region LIKE '{region}%' AND ({for_table} OR arrived - {lateness} <= ts / 1000)) z"
            self.cursor.execute(f"CREATE TEMP TABLE {name} AS {step.theirs.format(*inputs).replace('INPUT', rows)};"
                                f"CREATE INDEX ON {name} (w); CREATE INDEX ON {name} (ts); ANALYZE {name}")
            self.made.add(name)
        return name

    def windows(self, step, lateness, region=""):
        self.cursor.execute(f"SELECT w, {select(a='a::text')} FROM {self.table(step, lateness, region)} z ORDER BY {ALL[:-1]}z.a")
        found = collections.defaultdict(list)
        for number, *row in self.cursor:
            found[number].append(dict(zip(COLUMNS, row)))
        return found


def statement(name, more=""):
    step, options = queries[name]
    return f"CREATE OR REPLACE QUERY {name} WITH ({options}) AS {step.text()}{more};\n"


def draw_queries(c):
    refusals = collections.Counter()
    while len(queries) < QUERIES:
        name = f"q{next(ids)}"
        waits = "late" in MODES and draw.random() < 0.5
        queries[name] = table_of_rows() if "wide" not in MODES and draw.random() < 0.25 else drawn(pick(2, 3, 3, 4)), f"rank_first = '{pick('auto', 'always')}'" + f", allowed_lateness = '{LATENESS} s'" * waits + ", regional_feeds = 'always'" * ("feeds" in MODES)
        status, reply = c.api("explain" if "files" in MODES else "queries", statement(name).encode())
        if status != 200 and not (status == 422 and "files" in MODES):
            refusals[status, re.sub(r"\d+", "N", str(reply))[:150]] += 1
            if status not in (400, 422):
                say(status, reply, statement(name))
            del queries[name]
            need(refusals.total() < 3 * QUERIES, refusals)
    say("refused:", *refusals.items())


def disturb(c, end):
    blackout = time.time() + 0.75 * SECONDS
    while time.time() < end:
        time.sleep(1)
        name = pick(*queries)
        if "slices" in MODES:
            status, plan = c.api(f"queries/{name}/explain")
            for stage in plan["stages"] if status == 200 else []:
                if stage["splittable"]:
                    c.api(f"slices/{name}", {"stage": stage["stage"], "slices": pick(1, 2, 2, 3)}, "PUT")
        if "changes" in MODES and draw.random() < 0.4:
            name = pick(*queries)
            if copied := draw.random() < 0.3:
                queries[name := f"{name}_{next(ids)}"] = queries[name]
            status, reply = c.api("queries", statement(name, f" WHERE t IS DISTINCT FROM '{next(ids)}'").encode())
            say("changed", name, status, reply["queries"][0]["first_window"] if status == 200 else reply)
            if copied and status != 200:
                del queries[name]
        if "faults" in MODES and (draw.random() < 0.06 or time.time() > blackout):
            nodes, blackout = (c.nodes, float("inf")) if time.time() > blackout else ([pick(*c.nodes)], blackout)
            say("restarting", *nodes, "at", this_window())
            c.kill(*nodes)
            c.form(*nodes)


def run_cluster(c):
    time.sleep(4)
    first = this_window()
    sent, done = [], threading.Event()

    def send(site, stream, source, begin, until, last):
        batch = {"source": source, "from": begin, "until": until, "last": last, "rows": rows_between(begin, until)}
        status, reply = c.send(c.at[site], batch, 200, stream=stream, timeout=3)
        if status != 422:
            need(status == 200, f"a batch got {status} {reply}")
            sent.append((stream, {**batch, "site": site, "region": PLACES[site][0], "late_windows": reply["late_windows"]}))

    def probe(site, stream):
        until, last = now(), False
        while not last:
            last = done.wait(0.5)
            begin, until = until, now()
            send(site, stream, "live", begin, until, last)
            back = now() - random.randrange(2500, 9000)
            if "late" in MODES and random.random() < 0.25 and back > first * 1000:
                spawn(send, site, stream, f"backlog-{until}", back, back + 1500, True)

    def listen():
        for name in list(queries):
            if name not in consoles and c.api(f"queries/{name}")[0] == 200:
                consoles[name] = Console(c, random.choice(c.nodes), name)

    consoles = {name: Console(c, pick(*c.nodes), name, first) for name in queries}
    for feed in (feed for query in c.must("queries")["queries"] for feed in query["regional_feeds"]):
        consoles[feed["query"]] = Console(c, pick(*c.nodes), feed["query"])
    in_background(listen, 1)
    threads = [spawn(probe, site, stream) for site in SITES for stream in SITES[site]]
    disturb(c, time.time() + SECONDS)
    last = this_window()
    time.sleep(LATENESS + 3)
    done.set()
    for thread in threads:
        thread.join()
    eventually(lambda: all(console.last() >= last for console in list(consoles.values())), 60)
    for name, console in list(consoles.items()):
        if console.last() < last:
            complain(name, f"is {last - console.last()} windows behind: {console.end} {console.refusal} {console.status} {c.api('why-stale?query=' + name)}")
    time.sleep(2)
    for stream in "sr":
        if c.command("export", stream, stream + ".jsonl", "--from", str(first), "--to", str(this_window() - 2)).returncode:
            write(sent, stream)
        arrivals = {(line["site"], line["source"], row["ts"]): line.get("arrived") for line in map(json.loads, open(stream + ".jsonl")) for row in line["rows"]}
        for batch in (batch for each, batch in sent if each == stream):
            batch["arrived"] = min((arrivals.get((batch["site"], batch["source"], row["ts"])) or 2**40 for row in batch["rows"]), default=None)
    c.stop()
    return sent, first, last, {name: console.windows for name, console in consoles.items()}


def write(sent, stream):
    open(stream + ".jsonl", "w").writelines(json.dumps(batch) + "\n" for each, batch in sent if each == stream)


def draw_files():
    first, sent = this_window(), []
    for site, stream, begin in ((site, stream, begin) for site in SITES for stream in SITES[site] for begin in range(first * 1000, (first + SECONDS) * 1000, 500)):
        late = {"late_windows": [begin // 1000], "arrived": begin // 1000 + draw.randrange(1, 9)} if "late" in MODES and draw.random() < 0.3 else {"late_windows": []}
        sent.append((stream, {"source": "live", "site": site, "region": PLACES[site][0], "from": begin, "until": begin + 500, "rows": rows_between(begin, begin + 500), **late}))
    for stream in "sr":
        write(sent, stream)
    return sent, first, first + SECONDS - 1, {}


def complain(name, what):
    wrong.add(name)
    say("WRONG", name, what, "\n" + statement(name.split(".")[0]))


def compare(name, who, events, wanted, last):
    events = [event for event in events if event["window"] <= last and not ("_" in name and event.get("partial"))]
    checked[who] += len(events)
    checked[who + " rows"] += sum(len(event["rows"]) for event in events)
    bad = [event for event in events if event["rows"][:10_000] != wanted[event["window"]][:10_000]]
    if bad:
        got, right = (collections.Counter(tuple(row.values()) for row in rows) for rows in (bad[0]["rows"], wanted[bad[0]["window"]]))
        complain(name, f"at {who} in {len(bad)} of {len(events)} windows, {bad[0]['window']} to {bad[-1]['window']}, partial {bad[0].get('partial')}:"
                       f" extra {list(got - right)[:3]}, lacks {list(right - got)[:3]}")


def scenario(c):
    c.must("queries", KEYED.encode())
    time.sleep(LATENESS + 2)
    draw_queries(c)
    sent, first, last, shown = draw_files() if "files" in MODES else run_cluster(c)
    c.stop()
    say("windows", first, "to", last)
    ran, model = collections.defaultdict(list), Model(sent, first, last)
    for names in (list(queries)[at:at + 20] for at in range(0, len(queries), 20)):
        open("all.sql", "w").write(SQL + KEYED + "".join(map(statement, names)))
        run = c.braid("run", "all.sql", "--input", "s=s.jsonl", "--input", "r=r.jsonl", "--from", str(first), "--to", str(last), "--cluster-limits")
        if run.returncode:
            complain(next((name for name in names if re.search(name + r"\b", run.stderr)), names[0]), "fails braid run: " + run.stderr[:1500])
        for event in map(json.loads, run.stdout.splitlines()):
            ran[event["query"]].append(event)
    for name, (step, options) in queries.items():
        wanted = collections.defaultdict(list, {event["window"]: event["rows"] for event in ran[name]})
        # The model doesn't know what late rows do to a table of sums or pairs.
        if not ("late" in MODES and step.has_baseline()):
            try:
                wanted = model.windows(step, LATENESS * ("lateness" in options))
                compare(name, "braid run", ran[name], wanted, last)
                for feed in (feed for feed in shown if feed.startswith(name + ".")):
                    compare(feed, "a feed", shown[feed], model.windows(step, LATENESS * ("lateness" in options), feed.split(".")[1]), last)
            except psycopg2.Error as error:
                say("PostgreSQL has no answer for", name, error)
        compare(name, "the cluster", shown.get(name, []), wanted, last)
    verdict(int(bool(wrong)), f"{len(wrong)} of {len(queries)} queries were wrong; checked {dict(checked)}")


queries, wrong, checked = {}, set(), collections.Counter()
sites = {"ams": 3} if "files" in MODES else {site: {"nodes": 3, "streams": streams} for site, streams in SITES.items()}
Cluster(sites, SQL, places=PLACES, heap="640m", **{"retention": "120s"} if "faults" in MODES and "late" not in MODES else {}).run(scenario)
