#!/usr/bin/env python3
"""`braid sink` and `braid export` give the consoles' answers, while the sink, PostgreSQL and nodes are killed. Run it as root."""
import glob, json, os, subprocess, time

from clients import Clients, grouped
from cluster import Cluster, check, eventually, now, say

SQL = """CREATE STREAM m (ts TIMESTAMP NOT NULL, k VARCHAR, v BIGINT, d DECIMAL(18, 4));
CREATE QUERY totals AS SELECT site, k, COUNT(*) AS n, SUM(v) AS total, MAX(d) + 12345678901234 AS d FROM m GROUP BY site, k;"""
TEXTS = ["plain", "it's \"quoted\"", "a\nb\\", "nul\0", "\U0001F600", "", None]
EXACT = "12345678901234.5678"
POSTGRES = glob.glob("/usr/lib/postgresql/*/bin/")[0]


def postgres(program, *words):
    return subprocess.run(["runuser", "-u", "postgres", "--", POSTGRES + program, *words], capture_output=True, text=True, cwd="/")


def start_postgres():
    postgres("pg_ctl", "-D", data, "-l", data + "/log", "-o", f"-p {port} -k {data}", "-w", "start")


def select(sql):
    return postgres("psql", "-h", "127.0.0.1", "-p", port, "-At", "-c", sql).stdout


def start_sink():
    return subprocess.Popen([c.home + "/bin/braid", "sink", "totals", "--nodes", ",".join(map(c.url, c.at["ams"])), "--from", str(clients.first),
                             "--database", f"jdbc:postgresql://127.0.0.1:{port}/postgres?user=postgres"], stderr=open("sink.log", "a"))


def make_rows(dice):
    return [{"k": dice.choice(TEXTS), "v": 2**53 + dice.randrange(1000), "d": 0.5678} for _ in range(10)]


with Cluster({"ams": ("europe", 3, ["m"]), "nyc": ("america", 3, ["m"])}, SQL) as c:
    clients, data, port = Clients(c), os.path.abspath("postgres"), str(max(c.ports.values()) + 2)
    subprocess.run(["install", "-d", "-o", "postgres", "-m", "700", data])
    postgres("initdb", "-D", data, "-A", "trust", "-E", "UTF8")
    start_postgres()
    clients.watch("ams-1", "totals", clients.first)
    for site in c.at:
        for index in range(3):
            clients.run(clients.probe, site, "m", index, make_rows)
    sinks = [start_sink()]
    try:
        for strike in ("sink", "postgres", "node", "second sink", "sink", "postgres"):
            time.sleep(c.dice.uniform(6, 12))
            say("strike:", strike)
            if strike == "sink":
                sinks.pop(0).kill()
            if strike.endswith("sink"):
                sinks.append(start_sink())
            elif strike == "node":
                c.restart("ams-2", "empty")
                c.restart("nyc-1", "empty")
                begun = now() // 1000
                early = c.braid("export", "m", "early.jsonl", "--from", str(clients.first), "--to", str(begun - 3))
            else:
                postgres("pg_ctl", "-D", data, "-m", "immediate", "stop")
                time.sleep(2)
                start_postgres()
        late = now() - 8000
        clients.send("nyc", "m", {"source": "late", "from": late, "until": late + 5, "last": True, "rows": [{"ts": late, "k": "x", "v": 1}]})
        clients.stop()
        shown = {w["window"]: w["rows"] for w in list(clients.seen["ams-1", "totals"])}
        check("the sink catches up", eventually(lambda: int(select("SELECT MAX(window_number) FROM braid_windows") or 0) >= max(shown), 90))
        sunk = [line.split("|", 1) for line in select(f"SELECT window_number, rows FROM braid_windows WHERE window_number <= {max(shown)}").split("\n") if line]
        check("the sink delivers each window once, unchanged", len(sunk) == len(shown) and {int(w): json.loads(r) for w, r in sunk} == shown, len(sunk))
        check("decimals keep every digit", any(EXACT in rows for _, rows in sunk))
    finally:
        for sink in sinks:
            sink.kill()
        postgres("pg_ctl", "-D", data, "-m", "immediate", "stop")
    rows = clients.rows("m")
    clients.judge("totals", lambda e: [[*k, len(g), sum(r["v"] for r in g), float(EXACT)] for k, g in grouped(rows[e["window"]], "site", "k")])
    whole = c.braid("export", "m", "all.jsonl.gz", "--from", str(clients.first), "--to", str(max(shown)))
    for file, result, last in (("early.jsonl", early, begun - 3), ("all.jsonl.gz", whole, max(shown))):
        lines = c.braid("run", "q.sql", "--input", "m=" + file, "--from", str(clients.first), "--to", str(last)).stdout.split("\n")
        replayed = {w["window"]: w["rows"] for w in map(json.loads, filter(None, lines))}
        check(f"braid run over {file} gives the cluster's windows", replayed == {w: r for w, r in shown.items() if w <= last}, result.stderr)
