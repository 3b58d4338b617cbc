#!/usr/bin/python3
"""shares-and-parts.py SEED [QUERIES]: drawn aggregates with OVER, and drawn uses of STRING_TO_ARRAY, run at two sites while a node is killed.

PostgreSQL gets the very same text, for each window's rows. A query must give its rows, or be refused. It needs PostgreSQL and psycopg2."""
import psycopg2
from decimal import Decimal
from rig import *

own_network()
SEED, QUERIES = ([int(word) for word in sys.argv[1:]] + [60])[:2]
draw = random.Random(SEED)
pick = lambda *options: draw.choice(options)
TEXTS = [None, "", " ", "a", "a b", "a  b", " a b ", "aaa", "aaaa", "baab", "é😀 😀é", "😀", "1 2 2 3", "a.b", "a,b c", "%_\\"]


def row():
    return {"k": pick(None, 0, 1, 2, 3), "v": pick(None, 0, 1, 1, 2, -3, draw.randrange(20)), "t": pick(*TEXTS), "d": pick(None, 0.25, -1.5, 3.0), "b": pick(None, True, False)}


def array(text="t"):
    text = pick(text, text, f"{text} || ' a'", f"COALESCE({text}, 'x y')")
    return f"STRING_TO_ARRAY({text}, '{pick(' ', ' ', 'a', 'aa', '😀', '.', ' b', '_')}')"


def source():
    """A FROM, with its integer columns and its others."""
    where, rest = pick("", "", " WHERE v > 0", " WHERE k IS NOT NULL"), ["t", "d", "b", "site", "region"]
    parts = lambda name="p": f"UNNEST({array()}) WITH ORDINALITY AS {name} ({name}t, {name}n)"
    return pick(("s" + where, ["k", "v"], rest), ("s" + where, ["k", "v"], rest),
                (f"s{pick(',', ' CROSS JOIN')} {parts()}" + pick(where, " WHERE pn > 1", " WHERE pt <> t", " WHERE pn = k", " WHERE pt = ''"), ["k", "v", "pn"], ["pt", "pt", *rest]),
                (f"s, {parts()}, UNNEST({array('pt')}) AS r (rt)" + where, ["k", "pn"], ["pt", "rt", "site"]),
                (f"s {pick('', '', '', 'LEFT')} JOIN {parts()} ON {pick('TRUE', 'pn <> k')}", ["k", "pn"], ["pt", "t"]),
                (f"s CROSS JOIN {parts()} {pick('', 'LEFT')} JOIN (SELECT t AS ot, COUNT(*) AS o FROM s GROUP BY t) x ON ot = pt", ["k", "pn", "o"], ["pt", "ot", "region"]),
                (f"(SELECT t, COUNT(*) AS k FROM s GROUP BY t) x, {parts()}", ["k", "pn"], ["pt", "t"]),
                (f"(SELECT DISTINCT k, t FROM s) x, {parts()}", ["k", "pn"], ["pt"]),
                (f"(SELECT k, CARDINALITY({array()}) AS v, ({array()})[{pick('1', '2', '0', 'CAST(v AS INTEGER)')}] AS t, site FROM s) x", ["k", "v"], ["t", "site"]),
                (f"(SELECT k, t, region, SUM(v) AS v FROM s GROUP BY k, t, region) x" + where, ["k", "v"], ["t", "region"]))


def over(numbers, others):
    """With ROWS, the order has every column, so that rows which tie can't be told apart."""
    columns, x = list(dict.fromkeys(numbers + others)), pick(*numbers)
    call = pick("COUNT(*)", f"COUNT({pick(*columns)})", f"SUM({x})", f"SUM({x})", f"MIN({x})", f"MAX({x})", f"SUM(CASE WHEN {x} > 1 THEN 1 END)", f"AVG(CAST({x} AS DOUBLE PRECISION))")
    unit = pick("", "", "", "ROWS", "ROWS", "RANGE")
    order = draw.sample(columns, len(columns)) if unit == "ROWS" else [pick(*numbers)] if unit else draw.sample(columns, pick(0, 0, 1, 2))
    bounds = ["UNBOUNDED PRECEDING", "2 PRECEDING", "1 PRECEDING", "CURRENT ROW", "1 FOLLOWING", "3 FOLLOWING", "UNBOUNDED FOLLOWING"]
    if unit == "RANGE": bounds[1:6] = ["CURRENT ROW"] * 5
    low = draw.randrange(6)
    frame = unit and pick(f" {unit} {pick(*bounds[:4])}", *[f" {unit} BETWEEN {bounds[low]} AND {pick(*bounds[max(low, 1):])}"] * 3) + pick(*[""] * 15, " EXCLUDE CURRENT ROW")
    partition = ", ".join(draw.sample(columns, pick(0, 1, 1, 2)))
    order = ", ".join(column + pick("", "", " NULLS FIRST", " DESC NULLS FIRST", " DESC NULLS LAST") for column in order)
    return f"{call} OVER ({'PARTITION BY ' * bool(partition)}{partition}{' ORDER BY ' * bool(order)}{order}{frame})"


def query():
    rows, numbers, others = source()
    numbers, others = draw.sample(numbers, 2), [pick(*others)]
    keys, shape = ", ".join(numbers + others), pick("rows", "rows", "groups", "shares", "shares", "outer")
    if shape == "groups":
        return f"SELECT {others[0]}, COUNT(*) AS n, SUM({numbers[0]}) AS x, COUNT(DISTINCT {numbers[1]}) AS y FROM {rows} GROUP BY {others[0]}"
    if shape == "shares":
        return f"SELECT {keys}, {over(numbers + ['COUNT(*)'], others)} AS x, {over(numbers, others)} AS y FROM {rows} GROUP BY {keys}" + pick("", " HAVING COUNT(*) < 3")
    inner = f"SELECT {pick('', '', 'DISTINCT ')}{keys}, {over(numbers, others)} AS x FROM {rows}"
    return inner if shape == "rows" else f"SELECT {others[0]}, COUNT(*) AS n, MAX(x) AS x FROM ({inner}) y WHERE {pick('x > 1', numbers[0] + ' = 1', others[0] + ' IS NULL')} GROUP BY {others[0]}"


c = Cluster({"ams": 3, "nyc": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT, t VARCHAR, d DOUBLE, b BOOLEAN);", places=PLACES, heap="512m").form()
queries, refusals, wrong, tally = {}, collections.defaultdict(list), [], collections.Counter()
for n in range(QUERIES):
    status, reply = c.api("queries?dry_run=true", f"CREATE QUERY q{n} AS {(sql := query())};".encode())
    if status == 200: queries[f"q{n}"] = sql
    else: refusals[status, str(reply["error"]).split("\n")[0].split(": ", 1)[-1][:110]].append(sql)
c.must("queries", "".join(f"CREATE QUERY {name} AS {sql};\n" for name, sql in queries.items()).encode())
need(eventually(lambda: all(query["state"] == "live" for query in c.status().get("queries", [{"state": 0}])), 60, 1), "the queries never ran")
first, probes = this_window() + 1, {site: Probe(c, c.at[site], site, lambda: [row() for _ in range(pick(0, 1, 8))], "s") for site in c.at}
time.sleep(8), c.kill("nyc-1"), time.sleep(8)
last = this_window() - 1
for probe in probes.values(): probe.stop()
shown = {name: c.windows_in_time("ams-2", name, first, last, 20) for name in queries}
c.stop()
postgres = psycopg2.connect(host="127.0.0.1", port=Postgres().port, user="braid", dbname="postgres")
postgres.autocommit, cursor = True, postgres.cursor()
cursor.execute('CREATE TABLE s (k BIGINT, v BIGINT, t TEXT COLLATE "C", d FLOAT8, b BOOLEAN, site TEXT, region TEXT); SET jit = off')
bag, sent = lambda rows: collections.Counter(tuple(round(float(x), 6) if isinstance(x, (float, Decimal)) else x for x in row) for row in rows), counted(probes.values())
for w in range(first, last + 1):
    cursor.execute("TRUNCATE s")
    cursor.executemany("INSERT INTO s VALUES (%s, %s, %s, %s, %s, %s, %s)", [[*map(row.get, "kvtdb"), row["source"], PLACES[row["source"]][0]] for row in sent[w]])
    for name, sql in list(queries.items()):
        cursor.execute(sql)
        wanted, got = bag(cursor.fetchall()), bag(row.values() for row in shown[name].get(w, {"rows": [{"": "no window"}]})["rows"])
        tally.update(windows=1, rows=wanted.total())
        if got != wanted:
            wrong.append(f"{queries.pop(name)}\n    extra {list(got - wanted)[:3]}, lacks {list(wanted - got)[:3]}")
say(len(shown), "queries,", dict(tally), "refused:", *(f"\n  {len(its)} {why}: {min(its, key=len)}" for why, its in refusals.items()))
conclude("\n".join(wrong))
