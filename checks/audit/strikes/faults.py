#!/usr/bin/env python3
"""The wrong answers and leaks that were known in 0.2, each brought about as a user would. SAMPLES names the real feeds' directory."""
import collections, concurrent.futures, glob, gzip, json, os, random, subprocess, time, traceback

from clients import Clients
from cluster import Cluster, check, eventually, now, say

SAMPLES = os.environ["SAMPLES"]
SQL = """CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT);
CREATE STREAM t (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT);
CREATE STREAM grows (ts TIMESTAMP NOT NULL, v BIGINT);
CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR, peer VARCHAR);
CREATE QUERY counts AS SELECT source, COUNT(*) AS n FROM m GROUP BY source;
CREATE QUERY grown AS SELECT source, COUNT(*) AS n FROM grows GROUP BY source;
CREATE QUERY pings AS SELECT source, COUNT(*) AS n FROM measurements GROUP BY source;
CREATE QUERY keys AS SELECT COUNT(*) AS n FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(k));
CREATE QUERY announced AS WITH r AS (SELECT ts, prefix, peer, kind FROM route_changes)
SELECT COUNT(DISTINCT prefix) AS n FROM LATEST(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(prefix, peer)) WHERE kind = 'announce';"""


def side_by_side(job, count, threads):
    with concurrent.futures.ThreadPoolExecutor(threads) as pool:
        return list(pool.map(job, range(count)))


def settle(query):
    goal = now() // 1000 + 2
    eventually(lambda: (w := clients.seen["ams-1", query]) and w[-1]["window"] >= goal or ("ams-1", query) in clients.ends, 60)
    return clients.seen["ams-1", query]


def counted(query):
    totals = collections.Counter()
    for window in settle(query):
        for row in window["rows"]:
            totals[row["source"]] += row["n"]
    return totals


def create(sql, name=None):
    status, reply = c.command("queries", sql)
    if status == 200 and name:
        clients.watch("ams-1", name, reply["queries"][0]["first_window"])
        settle(name)
    return status, reply


def agent(*words, text=None):
    return c.braid("agent", "--spool", f"spool{random.random()}", "--to", ",".join(map(c.url, c.nodes)), *words, text=text)


def opposite_orders():
    for number in range(20):
        start = now() + 1500
        rows = [{"ts": start + i, "v": i} for i in range(2)]
        side_by_side(lambda turn: clients.send("ams", "m", {
            "source": f"o{number}", "from": start, "until": start + 9, "last": True, "rows": rows[::1 - 2 * turn]}, turn), 2, 2)
    time.sleep(2)
    total = sum(n for source, n in counted("counts").items() if source[0] == "o")
    check("1. the same rows in opposite orders count once", total == 40, total)


def one_offs():
    for source, value in (("same", lambda i: 7), ("varied", lambda i: i)):
        replies = side_by_side(lambda i: c.call(c.nodes[i % 3], "/v1/streams/m/batches", {"source": source, "rows": [{"v": value(i)}]}, 20), 100, 20)
        statuses, total = collections.Counter(status for status, _ in replies), counted("counts")[source]
        check(f"2. 100 one-offs with {source} rows count 100", total == statuses[200] == 100, (total, statuses))
    replies = [clients.send("ams", "m", {"source": "big", "rows": [{"v": i} for i in range(100_000)]}, n, {"Idempotency-Key": str(n)}) for n in range(5)]
    check("2. large one-offs are never late", counted("counts")["big"] == 500_000, (counted("counts")["big"], replies[0]))


def first_batches():
    results = [agent("--format", "jsonl", "--source", f"new{n}", text='{"target": "192.0.2.1", "rtt_us": 1}\n') for n in range(6)]
    total = sum(n for source, n in counted("pings").items() if source.startswith("new"))
    check("4. a new writer's first rows count", total == 6, (total, [r.returncode for r in results]))


def renamed_column():
    clients.send("ams", "t", {"source": "hand", "rows": [{"ts": now() + 1500, "k": k, "v": 1} for k in range(100)]})
    time.sleep(4)
    before = settle("keys")[-1]["rows"]
    create("CREATE OR REPLACE QUERY keys AS SELECT COUNT(*) AS renamed FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(k));")
    time.sleep(5)
    check("5. a table survives a replacement", settle("keys")[-1]["rows"] == [{"renamed": 100}], (before, settle("keys")[-1]["rows"]))


def routes():
    lines = [f"BGP4MP|1470931200|{kind}|192.0.2.1|64500|10.0.{n}.0/24" + ("|64500 64501|IGP|192.0.2.1|0|0||NAG||" if kind == "A" else "")
             for n in range(100) for kind in "AW"]
    agent("--format", "bgpdump", "--source", "flaps", "--speed", "1", text="\n".join(lines) + "\n")
    check("7. announced and then withdrawn is withdrawn", settle("announced")[-1]["rows"] == [{"n": 0}], settle("announced")[-1]["rows"])
    path, table = SAMPLES + "/bgpdump/updates.20160811.1600.txt.gz", set()
    for f in (line.rstrip("\n").split("|") for line in gzip.open(path, "rt")):
        if f[2] == "STATE":
            table = {route for route in table if route[0] != f[3] or f[6] == "6"}
        else:
            (table.add if f[2] == "A" else table.discard)((f[3], f[5]))
    result, wanted = agent("--format", "bgpdump", "--source", "ris", "--speed", "30", path), len({prefix for _, prefix in table})
    check("7. a real feed gives the right table", settle("announced")[-1]["rows"] == [{"n": wanted}],
          (settle("announced")[-1]["rows"], wanted, result.returncode, result.stderr[-200:]))


def own_probes():
    result = agent("--format", "atlas", "--source", "relay", "--speed", "100", SAMPLES + "/atlas/k-root-2020.json")
    probes = {r["prb_id"] for r in json.load(open(SAMPLES + "/atlas/k-root-2020.json")) if r.get("sent")}
    got = {source: n for source, n in counted("pings").items() if source.startswith(("atlas-", "relay"))}
    check("8. Atlas rows keep their probes", len(got) == len(probes) and sum(got.values()) == 2989,
          (len(got), len(probes), sum(got.values()), result.returncode, result.stderr[-200:]))


def fping():
    text = "".join(f"[179914560{n}.{mention}1000] 192.0.2.1 : [{n}], 64 bytes, 4.10 ms (4.10 avg, 0% loss)\n" for n in range(3) for mention in range(2))
    text += "\n" + "192.0.2.1 : xmt/rcv/%loss = 3/3/0%, min/avg/max = 4.10/4.10/4.10\n" * 2
    check("9. a host that is listed twice gives six rows", (n := c.braid("agent", "--format", "fping", "--print", text=text).stdout.count("target")) == 6, n)
    result = agent("--format", "jsonl", "--source", "garbled", text='{"target": "192.0.2.1"}\n{"tar\n{"target": "192.0.2.1"}\n')
    check("9. a garbled line is skipped, with exit status 1", (counted("pings")["garbled"], result.returncode) == (2, 1), result.stderr[-200:])


def time_bounds():
    for body in ("SELECT COUNT(*) AS n FROM m WHERE ts > THIS_SECOND() - INTERVAL '5' MINUTE",
                 "SELECT COUNT(*) AS n FROM m WHERE EPOCH_MS(ts) >= EPOCH_MS(THIS_SECOND()) - 300000",
                 "SELECT COUNT(*) AS n FROM m WHERE ts + INTERVAL '5' MINUTE > THIS_SECOND()",
                 "SELECT COUNT(*) FILTER (WHERE ts > THIS_SECOND() - INTERVAL '5' MINUTE) AS n FROM m",
                 "SELECT SUM(CASE WHEN ts > THIS_SECOND() - INTERVAL '5' MINUTE THEN 1 END) AS n FROM m",
                 "SELECT COUNT(*) AS n FROM m WHERE FLOOR(ts TO MINUTE) = FLOOR(THIS_SECOND() TO MINUTE)",
                 "SELECT COUNT(*) AS n FROM m p WHERE EXISTS (SELECT * FROM t r WHERE r.k = p.k AND r.ts > p.ts - INTERVAL '60' SECOND)",
                 "SELECT COUNT(*) AS n FROM m p LEFT JOIN t r ON r.k = p.k WHERE r.ts >= p.ts - INTERVAL '60' SECOND",
                 "SELECT COUNT(*) AS n FROM m p JOIN t r ON r.k = p.k AND ABS(EPOCH_MS(p.ts) - EPOCH_MS(r.ts)) < 60000",
                 "SELECT COUNT(*) AS n FROM m p JOIN t r ON r.k = p.k AND p.ts BETWEEN r.ts AND r.ts + INTERVAL '60' SECOND"):
        status, reply = c.command("explain", f"CREATE QUERY bounded AS {body};")
        check("10. refused: " + body[7:], status == 400, reply.get("error", "")[:60])


def large_result():
    create("CREATE QUERY every AS SELECT v FROM m WHERE source = 'many' ORDER BY v DESC;", "every")
    clients.send("ams", "m", {"source": "many", "rows": [{"ts": at, "v": v} for at in [now() + 2000] for v in range(10_001)]})
    time.sleep(3)
    large = [(len(w["rows"]), w.get("more_rows"), w["rows"][0], w["rows"][-1]) for w in settle("every") if w["rows"]]
    check("11. a large result is cut short, and its query goes on",
          large == [(10_000, 1, {"v": 10_000}, {"v": 1})] and ("ams-1", "every") not in clients.ends, large)


def stopped_query():
    create("CREATE QUERY pairs AS SELECT COUNT(*) AS n FROM m a JOIN m b ON a.k = b.k AND a.v < b.v WHERE a.source = 'pairs' AND b.source = 'pairs';", "pairs")
    clients.send("ams", "m", {"source": "pairs", "rows": [{"ts": at, "k": 1, "v": v} for at in [now() + 2000] for v in range(15_000)]})
    stopped = eventually(lambda: ("ams-1", "pairs") in clients.ends, 90)
    check("14. a stopped query shows in the metrics",
          stopped and eventually(lambda: 'braid_query_stopped{query="pairs"} 1' in c.call("ams-1", "/metrics")[1], 15), stopped)


def secrets():
    token = c.braid("token", "--role", "read").stdout.strip()
    c.braid("revoke", token)
    check("15. revoking by a token's text revokes it",
          eventually(lambda: c.call("ams-2", "/v1/queries", headers={"Authorization": "Bearer " + token})[0] == 401, 15))
    check("15. and publishes nothing", token not in str([c.command("revocations"), c.command("catalog")]) + open("ams-1.log").read())
    start, forger = now(), "x\nFORGED line"
    clients.send("ams", "m", {"source": forger, "from": start - 1, "until": start, "rows": []})
    time.sleep(5)
    c.command("sites/ams/release", "")
    check("15. a source's name forges no log line", not any(c.logged(n, "\nFORGED") for n in c.nodes), sum(c.logged(n, "FORGED") for n in c.nodes))
    for name in ("node.crt", "node.key"):
        open(name, "w").write("garbage\n")
    json.dump({**json.load(open("cluster.yaml")), "tls": {"certificate": "node.crt", "key": "node.key"}}, open("tls.yaml", "w"))
    check("15. check-config refuses a garbage certificate", c.braid("check-config", "--cluster", "tls.yaml").returncode != 0)
    os.chmod("cluster.key", 0o644)
    c.restart("ams-3")
    check("15. a world-readable secret is not accepted silently", c.ready("ams-3") and not os.stat("cluster.key").st_mode & 4)


def resend_after_a_new_column():
    start = now() + 1000
    batch = {"source": "a", "from": start, "until": start + 9, "last": True, "rows": [{"ts": start, "v": 1}]}
    requests = [(batch, {}), ({"source": "b", "rows": [{"v": 1}]}, {"Idempotency-Key": "k"}), ({"source": "c", "rows": [{"ts": start + 3000, "v": 1}]}, {})]
    first = [clients.send("ams", "grows", body, 0, headers)[0] for body, headers in requests]
    altered = c.command("sql", "ALTER STREAM grows ADD COLUMN w BIGINT;")[0]
    time.sleep(0.5)
    again = [clients.send("ams", "grows", body, 1, headers)[0] for body, headers in requests]
    time.sleep(3)
    check("a request that is sent again after ALTER STREAM counts once",
          altered == 200 and first == again and counted("grown") == {"a": 1, "b": 1, "c": 1}, (first, again, counted("grown")))


def slow_clock():
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    c.kill("ams-2")
    c.start("ams-2", LD_PRELOAD=library, FAKETIME="-30s", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
    c.ready("ams-2")
    replies = [c.call("ams-2", "/v1/streams/m/batches", {"source": "slow", "rows": [{"v": n}]}) for n in range(10)]
    check("2. one-offs through a node with a slow clock count", counted("counts")["slow"] == 10, (counted("counts")["slow"], replies[-1]))
    clients.flowing("6. for tables, beside a slow clock", seconds=20)


with Cluster({"ams": ("europe", 3, ["m", "t", "grows", "measurements", "route_changes"])}, SQL) as c:
    clients = Clients(c)
    for name in ("counts", "grown", "pings", "keys", "announced"):
        clients.watch("ams-1", name, clients.first)
    for case in (opposite_orders, one_offs, first_batches, renamed_column, routes, own_probes, fping, time_bounds, large_result,
                 stopped_query, secrets, resend_after_a_new_column, slow_clock):
        try:
            case()
        except Exception:
            check(case.__name__, False, traceback.format_exc()[-600:])
