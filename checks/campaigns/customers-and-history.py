#!/usr/bin/env python3
"""Does what the manual says of tables, customers and history, on six nodes with Alertmanager, PostgreSQL and a sink, while one node is killed.
It needs Debian's python3-psycopg and python3-pandas, and takes about five minutes."""
import csv, re
from rig import *

LATE = "CREATE QUERY waited WITH (allowed_lateness = '50 s', retention = '1 d') AS SELECT source, COUNT(*) AS n FROM pings WHERE source = 'cut-off' GROUP BY source;"
RULES = {"loss": "'10.1.1.0/24', 5, NULL", "latency": "'10.1.2.0/24', 100, NULL", "slower": "'10.1.2.0/24', 50, NULL",
         "withdrawn": "'10.1.3.0/24', NULL, NULL", "origin": "'10.1.0.0/16', NULL, 64500"}
wrong, trouble = [], threading.Event()


def expect(what, got, right):
    say("ok   " if got == right else "WRONG", what, "" if got == right else f"{got} for {right}")
    if got != right: wrong.append(what)


def ping():
    if random.random() < .5: return {"target": "10.1.1.1", "rtt_us": None if trouble.is_set() else 9000}
    return {"target": "10.1.2.1", "rtt_us": 200_000 if trouble.is_set() else 20_000}


def route(kind, origin):
    c.must("streams/route_changes/batches", {"source": "bgp", "rows": [dict(peer="p", prefix="10.1.3.0/24", kind=kind, origin_as=64500),
                                                                     dict(peer="p", prefix="10.1.4.0/24", kind="announce", origin_as=origin)]})


def token(*words):
    return need(c.braid("token", "--role", *words).stdout.strip(), "no token")


def status(path, body=None, **more):
    return c.call("nyc-1", "/v1/" + path, body, **more)[0]


def ask(sql, **more):
    code, reply = c.call("nyc-1", "/v1/select", sql, 100, **more)
    return [tuple(row.values()) for row in reply["rows"]] if code == 200 else (code, reply)


def psql(password, text):
    done = subprocess.run([database.bin + "/psql", f"host=127.0.0.1 port={sql_port} password={password}", "-AtX", "-c", text], capture_output=True, text=True)
    return (done.stdout + done.stderr).split()


def firing(query, *labels):
    return sorted(tuple(alert["labels"][label] for label in labels) for alert in alerts() if alert["labels"]["alertname"] == query)


def set_up():
    for example in ("customers", "service-levels"):
        expect(example, c.braid("query", "create", "--streams", f"{HOME}/examples/{example}.sql").returncode, 0)
    for recipe in re.findall("```sql(.*?)```", text_of(HOME + "/docs/recipes.md"), re.S) + [LATE]:
        expect("a query is created", status("sql", recipe), 200)
    open("holdings.csv", "w").write("customer,prefix\nc7,10.1.0.0/16\nc8,10.2.0.0/16\n")
    expect("a table is loaded", c.braid("table", "load", "holdings", "holdings.csv").returncode, 0)
    values = ", ".join(f"('c7', '{kind}', '{kind}', {rest}, NULL)" for kind, rest in RULES.items())
    expect("a customer writes rules in psql", psql(c7, "INSERT INTO rules (customer, name, kind, prefix, threshold, origin_as, muted_until) VALUES "
           + values + ", ('c7', 'muted', 'loss', '10.1.1.0/24', 5, NULL, TIMESTAMP '2099-01-01 00:00:00')"), ["INSERT", "0", "6"])
    expect("another pries", status("sql", "INSERT INTO rules (customer, name, kind, prefix, threshold) VALUES ('c8', 'x', 'loss', '10.1.1.0/24', 5)", token=c8), 200)


def refusals():
    expect("what is used stays", [status("sql", "DROP " + what) for what in ("TABLE rules", "VIEW pings", "STREAM measurements")], [409] * 3)
    expect("a tenant is kept out", [status(path, token=c7) for path in ("status", "streams/measurements/batches?from=1&to=2", "queries/anomalies/windows")]
           + [c.call("ams-1", "/metrics", token=c7)[0]], [403, 403, 404, 403])
    expect("a token has its streams", status("streams/route_changes/batches", {"source": "x", "rows": []}, token=token("ingest", "--stream", "measurements")), 403)
    c.braid("query", "priority", "customer_alerts", "protected")
    expect("a protected query stays", status("queries/customer_alerts", method="DELETE", token=token("analyst", "--name", "night-shift")), 403)
    expect("the log names the token", bool(c.logged("night-shift")), True)
    expect("a stream's option changes", status("sql", "ALTER STREAM measurements SET (grace = '2 s')"), 200)


def outage():
    time.sleep(45)  # for the usual latency
    trouble.set(); route("withdraw", 666)
    began = now() // 1000 * 1000 - 20_000
    backlog = c.must("streams/measurements/batches", {"source": "cut-off", "from": began, "until": began + 1000, "last": True, "rows": [{"ts": began, "target": "10.9.0.1"}] * 7})
    expect("the backlog is late", backlog["late_windows"], [began // 1000])
    eventually(lambda: len(firing("customer_alerts")) >= len(RULES))
    expect("Alertmanager has the alerts", firing("customer_alerts", "customer", "name"), sorted(("c7", kind) for kind in RULES))
    c.kill("ams-2"); c.start("ams-2")
    time.sleep(10)
    trouble.clear(); route("announce", 64500)
    expect("a query that waits fires", eventually(lambda: firing("waited", "source"), 90), [("cut-off",)])
    expect("its sink has the backlog", eventually(lambda: database.sql("SELECT extract(epoch FROM window_time)::bigint, n FROM waited")), [f"{began // 1000}|7"])
    expect("and each window once", faults_of(database.windows("waited")), [])
    expect("its history has the backlog", ask("SELECT epoch_ms(window_time), n FROM waited"), [(began, 7)])
    expect("its console is on time", [waited.windows[-1]["late"], c.statuses["nyc-2", "waited"]["stale"]], [False, False])
    expect("an incident is one row", eventually(lambda: ask("SELECT prefix, regions FROM past_incidents"), 90, 3), [("10.1.1.0/24", 2)])


def afterwards():
    changes = "SELECT name, count(*) FILTER (opened) AS a, count(*) FILTER (closed) AS b FROM customer_alerts GROUP BY 1 ORDER BY 1"
    expect("each alert opened and closed once", ask(changes, token=c7), sorted((name, 1, 1) for name in [*RULES, "muted"]))
    expect("the other customer saw none", ask(changes, token=c8), [])
    c.quiet.update(c.at); time.sleep(2)
    for source, (site, until) in {batch["source"]: (site, batch["until"]) for site, batch, _, _ in c.receipts}.items():
        c.send(c.at[site], {"source": source, "from": until, "until": until + 1, "last": True, "rows": []}, stream="measurements")
    report = ask(text_of(HOME + "/examples/monthly-report.sql"))
    sent = {(batch["source"], batch["from"]): len(batch["rows"]) for _, batch, _, _ in c.receipts}
    expect("the report counts all, and the backlog", [sum(row[k] for row in report) for k in (2, 3)], [sum(sent.values()) + 7, 7])
    expect("psql describes a query", psql(c.token, r"\d waited")[-1].split("|")[:2], ["n", "bigint"])
    frame = subprocess.run(["/usr/bin/python3", "-c", "import pandas, psycopg, sys; print(pandas.read_sql('SELECT n FROM waited WHERE n > %s', psycopg.connect(sys.argv[1]), params=[1]).n.sum())",
                            f"host=127.0.0.1 port={sql_port} password={c.token}"], capture_output=True, text=True)
    expect("pandas reads", frame.stdout.strip() or frame.stderr, "7")
    typed = database.sql("SELECT extract(epoch FROM min(window_time))::bigint, extract(epoch FROM max(window_time))::bigint, sum(sent) FROM region_health")[0].split("|")
    expect("the typed sink equals history", ask("SELECT sum(sent)::BIGINT FROM region_health WHERE epoch(window_time) BETWEEN {} AND {}".format(*typed)), [(int(typed[2]),)])
    expect("a backup has the tables", "10.2.0.0/16" in c.braid("catalog", "backup").stdout, True)


url, alerts = alertmanager()
database, sql_port = Postgres(), port()
c = Cluster({"ams": 3, "nyc": 3}, LANTERNET, places=PLACES, alertmanager={"urls": [url], "queries": ["customer_alerts", "waited"]})
c.site("nyc")["nodes"][0]["postgres"] = f"127.0.0.1:{sql_port}"
c.save(); c.form()
c7, c8 = token("analyst", "--tenant", "c7"), token("analyst", "--tenant", "c8")
set_up()
time.sleep(5)
for site in c.at: c.probe(site, 6, make_row=ping)
waited = c.watch("nyc-2", "waited")
tool("sink.log", "sink", "waited", "region_health", "--nodes", c.urls(), "--typed", "--database", database.url)
refusals(); outage(); afterwards()
conclude(wrong)
