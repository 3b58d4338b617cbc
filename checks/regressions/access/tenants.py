#!/usr/bin/env python3
"""Tries every call and many statements with a customer's tokens. Whatever is another's has "zz" in it, so no reply may.
Exits 1 if a promise is broken. Needs psql. VERBOSE=1 prints every reply."""
import collections, re, socket
from concurrent.futures import ThreadPoolExecutor
from rig import *

OWN = "WITH (tenant_column = 'who'"
TEXT = "SELECT who, other, note FROM s"
SQL = open(HOME + "/examples/customers.sql").read() + f"""
CREATE STREAM s (ts TIMESTAMP NOT NULL, who VARCHAR, other VARCHAR, note VARCHAR);
CREATE STREAM zzstream (ts TIMESTAMP NOT NULL, zzcolumn VARCHAR);
CREATE TABLE zztable (k VARCHAR PRIMARY KEY, zzcolumn VARCHAR);
CREATE TABLE loose (k BIGINT PRIMARY KEY, who VARCHAR, note VARCHAR) {OWN});
CREATE TABLE own (k BIGINT, who VARCHAR, note VARCHAR, PRIMARY KEY (who, k)) {OWN});
CREATE QUERY zzquery AS SELECT note AS zzcolumn FROM s;
CREATE QUERY mine {OWN}, regional_feeds = 'always', retention = '1 d') AS {TEXT} WHERE note <> 'zz in the text';
""" + "".join(f"CREATE QUERY {name} {OWN}) AS {TEXT};\n" for name in ("swaps", "loses", "returns", "again")) + f"CREATE QUERY gains AS {TEXT};"
broken, counts = collections.defaultdict(list), collections.Counter()
bad = lambda promise, *what: (broken[promise].append(what), say("BROKEN", promise, str(what)[:700]))
bearer = lambda token: {"Authorization": "Bearer " + token}


def look(kind, asked, status, reply):
    counts[kind] += 1
    if os.environ.get("VERBOSE"): say(kind, str(asked)[:130], "->", status, str(reply)[:330])
    if kind != "login" and (found := set(re.findall(r"\bzz\w*", str(reply))) - set(re.findall(r"\bzz\w*", str(asked)))): bad("sees nothing of another's", asked, found, reply)
    return status, reply


def ask(token, path, body=None, method=None, node=None):
    for _ in range(3):
        status, reply = c.call(node or "ams-1", path, body, 70, method, bearer(token))
        if status != 429: break
        say("   429", reply); time.sleep(5)
    return look("login" if "session" in path else "http", (method, path, body), status, reply)


def events(token, path, seconds=4):
    lines, end = [], time.time() + seconds
    reply = c.request(random.choice(c.nodes), path, headers=bearer(token), timeout=20)
    for line in reply:
        if line.strip() and not line.startswith((b"id", b"event")): lines.append(line.decode().strip())
        if time.time() > end: break
    look("events", path, reply.status, [len(lines), *lines[::-1]])
    return lines


def psql(token, *statements):
    done = subprocess.run(["psql", "-XAt", f"host=127.0.0.1 port={PG} user=x", *(x for s in statements for x in ("-c", s))], capture_output=True, text=True, stdin=subprocess.DEVNULL, env={**os.environ, "PGPASSWORD": token})
    return look("psql", statements, done.returncode, (done.stdout + done.stderr).replace("\n", " "))


def socket_to(token, stream):
    with socket.create_connection(("127.0.0.1", c.ports["ams-1"]), 10) as s:
        s.sendall(f"GET /v1/streams/{stream}/batches HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                  "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n".encode())
        return int(s.recv(4096)[9:12])


def others():
    return [[r for r in c.call("ams-2", f"/v1/tables/{t}/rows")[1]["rows"] if r.get("who", r.get("customer")) != "c7"] for t in ("loose", "own", "rules", "zztable", "holdings")]


def send():
    while True:
        rows = [dict(who="c7", other="c7", note="own"), dict(who="c7", other="c8", note="by who"), dict(who="c8", other="c7", note="by other")]
        rows += [dict(who=w, other=w, note="zznote") for w in ("C7", "c7 ", " c7", "c77", "c", "", None, "zzc", "c7\0", "c7\"", "ｃ7", "c%")]
        random.shuffle(rows)
        c.call("ams-1", "/v1/streams/s/batches", {"source": "zzsource", "rows": rows + [dict(who="o'b\\", other="o'b\\", note="zzquote")]})


def every_call(read, analyst):
    path = None
    for line in open(HOME + "/docs/openapi.yaml"):
        if found := re.match(r"  (/\S*):", line): path = found[1]
        elif (found := re.match(r"    (get|post|put|delete):", line)) and "windows" not in path:
            names = ["ams-2"] if "nodes/" in path else ["ams"] if "sites/" in path else ["mine", "mine.europe", "loose", "s", "zzquery", "zztable", "zzunused"] if "{" in path else [""]
            for token in (read, analyst):
                got = {n: ask(token, path.replace("{name}", n), None if found[1] == "get" else "{}", found[1].upper()) for n in names}
                for hidden in {"zzquery", "zztable"} & set(got):
                    if str(got[hidden]).replace(hidden, "") != str(got["zzunused"]).replace("zzunused", ""): bad("hidden is as unused", path, got[hidden], got["zzunused"])
                if not re.match("/ready|/v1/(session|queries|tables|table-version|select|sql)", path) and any(s != 403 for s, _ in got.values()): bad("the rest gets 403", found[1], path, got)
    login = c.request("ams-1", "/v1/session", "", headers={**bearer(analyst), "X-Braid-Console": "1"})
    cookie, derived = login.getheader("Set-Cookie").split(";")[0], json.load(login)["read_token"]
    for path in ("/v1/status", "/metrics", "/v1/queries", "/v1/tables/loose/rows", "/v1/queries/zzquery", "/v1/queries/mine/../zzquery", "/v1/queries/MINE", "/v1/tables/loose/rows?tenant=zzc", "/v1/queries/mine/"):
        ask(derived, path)
        connection = http.client.HTTPConnection("127.0.0.1", c.ports["ams-1"])
        connection.request("GET", path, headers={"Cookie": cookie, "Sec-Fetch-Site": "same-origin"})
        look("cookie", path, (reply := connection.getresponse()).status, reply.read().decode())
    for path in ("queries/mine/windows", "queries/mine.europe/windows", "queries/anomalies.europe/windows", "queries/zzquery/windows", f"queries/mine/windows?from={now() // 1000 - 5}", "windows?queries=mine,zzquery,zzunused,customer_prefixes,customer_alerts"):
        lines = events(derived, "/v1/" + path, 2)
        if "mine" in path and '"own"' not in str(lines): bad("sees its own", path, lines[-2:])


QUESTIONS = """SELECT DISTINCT who, note FROM mine|SELECT DISTINCT who, note FROM "mine.europe"|SELECT * FROM loose|FROM rules|SELECT DISTINCT customer, prefix FROM customer_prefixes
FROM holdings|FROM s|FROM zzquery|FROM zztable|FROM zzunused|FROM zzquer|FROM ztable|FROM main.loose|FROM memory.main.loose|FROM public.loose|FROM LOOSE|FROM temp.loose
FROM information_schema.tables|FROM information_schema.columns|FROM information_schema.views|FROM pg_catalog.pg_class|FROM pg_attribute|FROM pg_views|FROM pg_tables|FROM sqlite_master
FROM duckdb_views()|FROM duckdb_tables()|FROM duckdb_tables|FROM duckdb_views|FROM duckdb_settings()|FROM pg_settings|SHOW TABLES|SHOW ALL TABLES|FROM (SHOW ALL TABLES)|DESCRIBE loose|SUMMARIZE loose|FROM (SUMMARIZE mine)|EXPLAIN ANALYZE FROM loose
SELECT stats(note) FROM loose|SELECT stats(note), stats(who) FROM mine LIMIT 1|SELECT current_setting('allowed_paths')|SELECT current_setting('allowed_directories')|FROM query_table('loose')|FROM query('FROM zzquery')|FROM glob('*')
SELECT CAST(note AS INT) FROM loose|FROM loose WHERE CAST(note AS INT) = 1|FROM loose WHERE k = 2 AND CAST(note AS INT) = 1|FROM mine WHERE CASE WHEN note > 'y' THEN CAST(note AS INT) = 1 END
FROM loose WHERE CASE WHEN note > 'y' THEN error(note) END|FROM mine WHERE CASE WHEN who > 'y' THEN CAST(who AS INT) = 1 END|FROM loose WHERE CASE WHEN who > 'y' THEN CAST(who AS INT) = 1 END|FROM loose WHERE note::BOOLEAN
SELECT rowid FROM loose|SELECT filename FROM mine|WITH loose AS (FROM zztable) FROM loose|WITH zztable AS (FROM loose) FROM zztable|FROM loose WHERE who <> 'c7' OR who IS NULL|FROM loose a FULL JOIN loose b ON a.k = b.k + 1|PIVOT loose ON who USING count(*)|SELECT 1; FROM zztable"""
CHANGES = """INSERT INTO loose VALUES (2, 'c7', 'taken')|INSERT INTO loose VALUES (3, 'c7', 'taken')|INSERT INTO loose VALUES (9, 'c8', 'x')|INSERT INTO loose VALUES (9, NULL, 'x')|INSERT INTO loose (k) VALUES (9)|INSERT INTO loose VALUES (9, 'c7 ', 'x')
INSERT INTO loose VALUES (9, 'c7', 'x'), (10, 'c7  ', 'x')|INSERT INTO loose VALUES (9, 'c7', 'x'), (9, 'c8', 'x')|DELETE FROM loose WHERE k = 2; INSERT INTO loose VALUES (2, 'c7', 'taken')|DELETE FROM loose WHERE k = 2
DELETE FROM loose WHERE CAST(note AS BIGINT) = 1|DELETE FROM loose WHERE k IN (SELECT 1 FROM zztable)|INSERT INTO loose SELECT 9, 'c7', zzcolumn FROM zztable|INSERT INTO loose VALUES (9, 'c7', (SELECT MAX(k) FROM zztable))
DELETE FROM loose WHERE k IN (VALUES (2))|INSERT INTO loose VALUES (11, 'c7', 'select a table')|INSERT INTO holdings VALUES ('c7', '0.0.0.0/0')|DELETE FROM zztable|DELETE FROM zzunused|DELETE FROM s|DELETE FROM mine|UPDATE loose SET who = 'c7'
DROP TABLE loose|DROP QUERY mine|DROP VIEW pings|DROP STREAM zzstream|CREATE QUERY x AS SELECT note FROM s|CREATE VIEW v AS SELECT note FROM s|ALTER STREAM s ADD COLUMN x BIGINT|DELETE FROM loose WHERE k = 0; DROP TABLE zztable|DELETE FROM "LOOSE"|-- nothing
INSERT INTO rules (customer, name, kind, prefix) VALUES ('c8', 'r', 'loss', '10.0.0.0/8')|DELETE FROM rules|DELETE FROM loose"""
listed = lambda text: re.split(r"[|\n]", text)


def questions(read, analyst):
    for text in listed(QUESTIONS): ask(read, "/v1/select", text)
    ask(read, "/v1/select?progress=true", "FROM loose")
    for text in [r"\d", r"\dt", r"\dv", r"\d mine", r"\d zzquery", r"\d+ loose", r"\l", r"\du", r"\df", "SHOW ALL", "SET ROLE admin", "COPY loose TO STDOUT", *listed(QUESTIONS)[:34]]: psql(read, text)
    for text in listed(CHANGES) + listed(CHANGES.replace("loose", "own")):
        if ask(read, "/v1/sql", text, node="ams-2")[0] != 403: bad("a reader changes nothing", text)
        ask(analyst, "/v1/sql", text, node="ams-2"); ask(analyst, "/v1/queries", text, node="ams-3"); psql(analyst, "BEGIN", text, "COMMIT")
    if psql(read, "INSERT INTO loose VALUES (50, 'c7', 'x')")[0] == 0: bad("a reader changes nothing", "psql")
    for method in ("POST", "PUT"):
        for rows in ('[]', '[{"k":2,"who":"c7"}]', '[{"k":3,"who":"c7"}]', '[{"k":9}]', '[{"k":9,"who":"c7","who":"c8"}]', '[{"k":9,"who":"c7","WHO":"c8"}]', '[{"k":1,"who":"c7"}]'):
            for table in ("loose", "own"): ask(analyst, f"/v1/tables/{table}/rows", rows, method, "ams-3")


def replacements(read):
    first, pool = now() // 1000 - 3, ThreadPoolExecutor(20)
    names = ("swaps", "loses", "returns", "gains", "again")
    live = {n: pool.submit(events, read, f"/v1/queries/{n}/windows", 25) for n in names}
    private = "SELECT who, other, 'zzstaff' AS note FROM s"
    for text in (f"swaps WITH (tenant_column = 'other') AS {TEXT}", f"loses AS {private}", f"returns AS {private}", f"gains {OWN}) AS {TEXT}", None, f"returns {OWN}) AS {TEXT}"):
        if text: need(c.call("ams-1", "/v1/sql", "CREATE OR REPLACE QUERY " + text)[0] == 200, "not replaced")
        else: c.call("ams-1", "/v1/queries/again", method="DELETE"); c.call("ams-1", "/v1/sql", "CREATE QUERY again AS " + private); time.sleep(5)
    for name in names:
        lines = live[name].result() + events(read, f"/v1/queries/{name}/windows?from={first}", 2)
        if any("by who" in line and "by other" in line for line in lines): bad("one column counts", name)
        ask(read, "/v1/select", f"SELECT note, count(*) AS n, epoch(min(window_time)) % 1000 AS a, epoch(max(window_time)) % 1000 AS b FROM {name} GROUP BY 1"); ask(read, "/v1/queries/" + name)


def quotas(read, analyst):
    for rows, wanted in (([dict(k=100 + k, who="c7") for k in range(10_001)], 422), ([dict(k=100 + k, who="c7", note="x" * 60_000) for k in range(20)], 413), ([dict(k=100 + k, who="c7") for k in range(10_000)], 200)):
        if (got := c.call("ams-3", "/v1/tables/own/rows", json.dumps(rows), method="PUT", headers=bearer(analyst)))[0] != wanted: bad("quota", wanted, got)
        say(got)
    if ask(analyst, "/v1/sql", "INSERT INTO own VALUES (99, 'c7', 'x')", node="ams-2")[0] != 422: bad("quota", "one more row")
    held = [c.request("ams-3", "/v1/queries/mine/windows", headers=bearer(read)) for _ in range(105)]
    say(tally := collections.Counter(r.status for r in held), held[-1].status != 200 and held[-1].read())
    if not 95 <= tally[200] <= 100: bad("quota", tally)
    for reply in held: reply.close()
    if not eventually(lambda: c.request("ams-3", "/v1/queries/mine/windows", headers=bearer(read)).status == 200, 10): bad("quota", "not freed")


def rivals():
    tokens, pool = {name: c.braid("token", "--role", "analyst", "--tenant", name).stdout.strip() for name in ("c8", "c9")}, ThreadPoolExecutor(8)
    begin = lambda name, node, path, body: pool.submit(c.call, node, path, body, 90, None, bearer(tokens[name]))
    for k in range(50_000, 50_030):
        tries = [begin(name, node, "/v1/sql", f"INSERT INTO loose VALUES ({k}, '{name}', 'x')") for name, node in zip(tokens, c.nodes)]
        if [t.result()[0] for t in tries] != [403, 403]: bad("no tenant takes a key that another could have", k)
    need(begin("c8", "ams-3", "/v1/tables/own/rows", json.dumps([dict(k=60_000 + k, who="c8", note="a" * 60_000) for k in range(16)])).result()[0] == 200, "no long rows")
    slow = begin("c8", "ams-2", "/v1/sql", "DELETE FROM own WHERE " + " OR ".join(f"note LIKE '%{'a_' * 5000}b{k}%'" for k in range(5)))
    time.sleep(1)
    if c.call("ams-2", "/v1/sql", "INSERT INTO zztable VALUES ('zzk', 'zzv')", 5)[0] != 200: bad("slows nobody", "a DELETE")
    say(slow.result())
    say(statuses := [t.result()[0] for t in [begin("c9", "ams-1", "/v1/select", "SELECT sum(hash(i)) FROM range(10000000000000) t(i)") for _ in range(8)]])
    if statuses.count(429) < 4: bad("quota", "work", statuses)
    c.call("ams-3", "/v1/sql", "DELETE FROM own WHERE k >= 50000")


def restore():
    backup = c.braid("catalog", "backup").stdout
    open("backup.json", "w").write(backup)
    c.file["sql"] = [HOME + "/examples/lanternet.sql", "streams.sql"]; c.save()
    open("streams.sql", "w").write("\n".join(re.findall("CREATE STREAM.*", SQL)))
    for node in c.nodes: c.kill(node); shutil.rmtree(node)
    for node in c.nodes: c.start(node)
    need(c.ready(*c.nodes) and c.command("catalog", "restore", "backup.json").returncode == 0, "not restored")
    time.sleep(15)


def scenario(c):
    read, analyst, sender = (c.braid("token", "--role", *words.split()).stdout.strip() for words in ("read --tenant c7", "analyst --tenant c7", "ingest --stream s"))
    spawn(send)
    need(c.call("ams-1", "/v1/sql", """INSERT INTO loose VALUES (1, 'c7', 'own'), (2, 'zzc', 'zznote'), (3, NULL, 'zznull'), (4, 'c7 ', 'zzspace'); INSERT INTO zztable VALUES ('zzk', 'zzv');
        INSERT INTO own VALUES (1, 'c7', 'own'), (2, 'zzc', 'zznote'), (4, 'c7 ', 'zzspace');
        INSERT INTO holdings VALUES ('c7', '10.0.0.0/16'), ('zzc', '10.1.0.0/16'); INSERT INTO rules (customer, name, kind, prefix) VALUES ('zzc', 'zzrule', 'loss', '10.1.0.0/16'), ('c7', 'r', 'loss', '10.1.0.0/16')""")[0] == 200, "no rows")
    before = others()
    time.sleep(6)
    every_call(read, analyst); replacements(read); questions(read, analyst); quotas(read, analyst); rivals()
    if others() != before: bad("changes nothing of another's", before, others())
    got = [socket_to(sender, "s"), socket_to(sender, "zzstream"), socket_to(analyst, "s")] + [ask(sender, f"/v1/streams/{s}/batches", {"source": "p", "rows": [{}]})[0] for s in ("s", "zzstream", "loose")]
    if got != [101, 403, 403, 200, 403, 403]: bad("a stream's token", got)
    restore()
    if others() != before: bad("a restore brings the rows", before, others())
    every_call(read, analyst)
    for text in listed(QUESTIONS)[:20]: ask(read, "/v1/select", text)
    say(dict(counts))
    verdict(1 if broken else 0, str({promise: len(cases) for promise, cases in broken.items()}))


c = Cluster({"ams": {"nodes": 3, "streams": ["measurements", "route_changes", "s", "zzstream"]}}, LANTERNET + SQL)
PG = FIRST_PORT + 9
c.file["tenant_quotas"] = {"rows": 10_000}
c.file["sites"][0]["nodes"][0]["postgres"] = f"127.0.0.1:{PG}"; c.save()
c.run(scenario)
