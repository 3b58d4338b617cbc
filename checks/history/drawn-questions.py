#!/usr/bin/python3
"""drawn-questions.py [QUESTIONS [SEED]]: asks a running cluster and a real PostgreSQL the same questions about the same rows, through libpq.

Each answer must have PostgreSQL's names, types and rows, or be refused. Half of the questions are ordinary (see ordinary.py), and read everyday rows: in a table,
in a query's results, or raw at two sites. Of those that PostgreSQL answers, under 5% may be refused. A few drawn conditions go into a DELETE. Besides, each entry of Braid's list of
functions must give a value that is compared, and each of written-questions.sql an answer. With KEEP=1, questions.jsonl has every outcome."""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import math, re
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import rows
from ordinary import Ordinary, Question
from unusual import HERE, TYPES, Unusual, is_aggregate
from rig import *

try:
    import psycopg
except ImportError as missing:
    unclear(missing)

COUNT, SEED = (int(word) for word in (sys.argv[1:] + ["400", "0"][len(sys.argv) - 1:]))
CLIENTS, MOST_REFUSED, CALLS_AT_ONCE, MOST_TRIES = 8, 0.05, 10, 25
FLOAT, NUMERIC, INTERVAL, VARCHAR, TEXT = 701, 1700, 1186, 1043, 25
OTHERS = f"""
    WITH known AS (SELECT array_agg(oid) AS oids FROM pg_type WHERE typname = ANY (ARRAY{TYPES}))
    SELECT name::text, ARRAY(SELECT typname::text FROM unnest(types) WITH ORDINALITY t(oid, place) JOIN pg_type USING (oid) ORDER BY place), sums FROM known, (
        SELECT proname, proargtypes::oid[], prokind = 'a' FROM pg_proc WHERE pronamespace = 11 AND provolatile <> 'v' AND prokind IN ('f', 'a') AND pronargs > 0 AND NOT proretset
            AND proname !~ '^(pg_|has_|bt|hash|in_range|ts_|.*_to_xml|current_|quote_ident|parse_ident|to_reg|factorial)|send$|cmp|_(larger|smaller)$'
            AND oid NOT IN (SELECT oprcode FROM pg_operator)
        UNION SELECT oprname, array_remove(ARRAY[oprleft, oprright], 0::oid), false FROM pg_operator) all_of(name, types, sums)
    WHERE types <@ oids ORDER BY 1, 2"""

Answer = collections.namedtuple("Answer", "names types rows error state")


def as_json(body):
    return re.sub(r'("(?:price|share)": )"(.*?)"', r"\1\2", json.dumps(body))


def start_braid(tables):
    columns = ", ".join(f"{name} {kind}" for name, kind in rows.COLUMNS.items())
    c = Cluster({"ams": 3, "fra": 3}, "".join(f"CREATE TABLE {name} ({columns}, PRIMARY KEY (id));\n" for name in tables) +
                f"CREATE STREAM raw (ts TIMESTAMP NOT NULL, {columns}) WITH (retention = '1 d');\n"
                f"CREATE QUERY kept WITH (retention = '1 d') AS SELECT {', '.join(rows.COLUMNS)} FROM raw;", retention="2 h")
    ports = [port(), port()]
    for site, number in zip(("ams", "fra"), ports):
        c.site(site)["nodes"][0]["postgres"] = f"127.0.0.1:{number}"
    c.save()
    c.form()
    need(Console(c, "ams-1", "kept").flows(), "no windows")
    for name, content in tables.items():
        c.must(f"tables/{name}/rows", as_json(content), "PUT")
    for half, site in enumerate(("ams", "fra")):
        status, receipt = c.send(c.at[site], as_json({"source": site, "site": site, "rows": tables["plain"][half::2]}), stream="raw")
        need(status == 200, f"the rows got {status} {receipt}")
    need(eventually(lambda: c.must("select", "SELECT count(*) AS n FROM kept")["rows"] == [{"n": len(tables["plain"])}]), "the query lacks rows")
    return c, [f"host=127.0.0.1 port={number} user=braid password={c.token}" for number in ports]


def start_postgres(tables):
    server = Postgres()
    server.sql("CREATE DATABASE same TEMPLATE template0 LC_COLLATE 'C' LC_CTYPE 'C.utf8'")
    address = f"host=127.0.0.1 port={server.port} user=braid dbname=same options='-c TimeZone=UTC -c jit=off -c statement_timeout=10s'"
    with psycopg.connect(address) as connection:
        connection.execute((HERE / "beyond-postgres.sql").read_text())
        for name, content in {**tables, "raw": tables["plain"], "kept": tables["plain"]}.items():
            connection.execute(f"CREATE TABLE {name} ({', '.join(f'{column} {rows.IN_POSTGRES.get(kind, kind)}' for column, kind in rows.COLUMNS.items())})")
            connection.execute(f"INSERT INTO {name} VALUES " + ", ".join(f"({', '.join(rows.in_postgres(*field) for field in row.items())})" for row in content))
        return address, connection.execute(OTHERS).fetchall()


def ask(address, sql, in_binary):
    if address not in vars(own):
        vars(own)[address] = psycopg.connect(address, autocommit=True)
    connection = vars(own)[address].pgconn
    result = connection.exec_params(sql.encode(), [], result_format=1) if in_binary else connection.exec_(sql.encode())
    if result.error_message:
        return Answer([], [], [], result.error_message.decode().split("\n")[0].removeprefix("ERROR:  "), (result.error_field(ord("C")) or b"08").decode())
    places = range(result.nfields)
    return Answer([result.fname(i).decode() for i in places], [{VARCHAR: TEXT}.get(result.ftype(i), result.ftype(i)) for i in places],
                  [tuple(result.get_value(row, i) for i in places) for row in range(result.ntuples)], None, None)


def meaning(text, kind):
    """What equal values have in common."""
    if text is None or kind not in (FLOAT, NUMERIC, INTERVAL) or text == b"NaN":
        return 0, text or b"", text is None
    if kind != INTERVAL:
        return 1, float(text) if kind == FLOAT else Decimal(text.decode())
    days = sum(int(count) * {b"y": 360, b"m": 30, b"d": 1}[unit] for count, unit in re.findall(rb"(-?\d+) ([ymd])", text))
    clock = re.search(r"(-?)(\d+):(\d+):([\d.]+)", text.decode())
    return 1, days * 86400 + (Decimal(clock[1] + "1") * (int(clock[2]) * 3600 + int(clock[3]) * 60 + Decimal(clock[4])) if clock else 0)


def difference(question, ours, theirs):
    if (ours.names, ours.types) != (theirs.names, theirs.types):
        return f"the columns are {ours.names} {ours.types}, not {theirs.names} {theirs.types}"
    if len(ours.rows) != len(theirs.rows):
        return f"there are {len(ours.rows)} rows, not {len(theirs.rows)}"
    key = lambda row: [meaning(text, kind if question.shows != "text" else TEXT) for text, kind in zip(row, ours.types)]
    is_near = lambda a, b, kind: question.shows == "sums" and kind == FLOAT and a[0] == b[0] == 1 and math.isclose(a[1], b[1], rel_tol=1e-9, abs_tol=1e-9)
    for our_row, their_row in zip(*(answer.rows if question.is_ordered else sorted(answer.rows, key=key) for answer in (ours, theirs))):
        if not all(a == b or is_near(a, b, kind) for a, b, kind in zip(key(our_row), key(their_row), ours.types)):
            return f"a row is {our_row}, not {their_row}"


def judge(kind, number, question):
    in_binary = question.shows == "text" and number % 8 == 0 and "'NaN'" not in question.sql
    theirs, ours = ask(postgres, question.theirs or question.sql, in_binary), ask(braid_ports[number % 2], question.sql, in_binary)
    if ours.error:
        # A fault is no refusal of the question.
        outcome = "WRONG" if ours.state[:2] not in ("42", "0A", "22", "54") else "both refuse" if theirs.error else "refused"
        detail = ours.error
    elif theirs.error:
        outcome, detail = "only Braid answers", theirs.error
    else:
        detail = difference(question, ours, theirs)
        outcome = "WRONG" if detail else "equal"
    if outcome == "equal":
        compared.update(entry for place, entry in enumerate(question.entries) if any(row[place + 1] is not None for row in ours.rows))
    if kind == "written" and outcome != "equal":
        outcome, detail = "WRONG", f"{detail}; PostgreSQL: {theirs.error}"
    if outcome == "WRONG":
        say(f"WRONG: {question.sql}\n    {detail}"[:1500])
    print(json.dumps([kind, outcome, question.sql, detail]), file=record)
    return kind, outcome


def judge_all(questions):
    with ThreadPoolExecutor(CLIENTS) as pool:
        tally.update(pool.map(lambda pair: judge(pair[1][0], pair[0], pair[1][1]), enumerate(questions)))


def judge_deletion(condition):
    """It must remove the rows that PostgreSQL finds."""
    if ask(braid_ports[0], f"DELETE FROM doomed WHERE {condition}", False).error:
        return "deletion", "refused"
    outcome = judge("deletion", 1, Question(f"SELECT id FROM doomed /* after deleting where {condition} */", theirs=f"SELECT id FROM doomed WHERE {condition} IS NOT TRUE"))
    cluster.must("tables/doomed/rows", as_json(tables["doomed"]), "PUT")
    return outcome


def drawn():
    if draw.random() < 0.5:
        return "ordinary", Ordinary(draw, draw.choice(["plain"] * 7 + ["kept", "kept", "raw"])).question()
    return "other", Ordinary(draw, "wild").question() if draw.random() < 0.2 else unusual.question()


def compare_every_entry():
    for turn in range(MOST_TRIES):
        at_once = CALLS_AT_ONCE if turn == 0 else 1
        groups = [[entry for entry in unusual.entries if entry not in compared and is_aggregate(entry) == sums] for sums in (False, True)]
        judge_all([("listed", unusual.of_entries(group[place:place + at_once], "raw" if turn == 0 and is_aggregate(group[0]) else "plain", turn % 3 < 2))
                   for group in groups for place in range(0, len(group), at_once)])
    return [entry for entry in unusual.entries if entry not in compared]


draw, own, tally, compared, record = random.Random(SEED), threading.local(), collections.Counter(), set(), open("questions.jsonl", "w", buffering=1)
tables = {"plain": rows.everyday(draw, 40), "lookup": rows.everyday(draw, 12), "wild": rows.wild(draw, 60), "doomed": rows.everyday(draw, 30)}
postgres, others = start_postgres(tables)
(cluster, braid_ports), unusual = start_braid(tables), Unusual(draw, others)
questions = [drawn() for _ in range(COUNT)]
judge_all([("written", question) for question in unusual.by_hand()])
uncompared = compare_every_entry()
say("drawing", COUNT, "questions")
judge_all(questions)
tally.update(judge_deletion(Ordinary(draw, "doomed").comparison(turn % 2)) for turn in range(10 + COUNT // 50))

for (kind, outcome), count in sorted(tally.items()):
    say(f"{kind:9}{outcome:20}{count:6}")
wrong = sum(count for (_, outcome), count in tally.items() if outcome == "WRONG")
refused = tally["ordinary", "refused"] / max(1, tally["ordinary", "refused"] + tally["ordinary", "equal"])
say(f"{refused:.1%} of the ordinary questions were refused")
conclude(f"{wrong} answers are wrong" if wrong else f"never compared: {uncompared}" if uncompared else refused >= MOST_REFUSED and "too many are refused")
