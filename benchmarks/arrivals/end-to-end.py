#!/usr/bin/env python3
"""Late rows on real nodes that are killed, paused and emptied. Run it from a checkout's root; it needs ../shared for its rig.
Holds every window against a model of its own, and against `braid run` over two exports. --no-tables leaves those queries out."""
import sys
sys.path.insert(0, "../shared/faults/audit")
from rig import *

L, SECONDS, TABLES = 8, 70, "--no-tables" not in sys.argv
SUM = "SELECT COUNT(*) AS n, SUM(v) AS total FROM HOP(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECOND)"
TABLE = "WITH c AS (SELECT ts, k, v FROM s) SELECT k, v FROM LATEST(TABLE c, DESCRIPTOR(ts), DESCRIPTOR(k)) WHERE MOD(v, 3) > 0 ORDER BY k"
QUERIES = {"live_sum": (0, SUM), "patient_sum": (L, SUM), **({"live_table": (0, TABLE), "patient_table": (L, TABLE)} if TABLES else {})}
SQL = "CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT);\n" + "".join(
    f"CREATE QUERY {name} WITH (allowed_lateness = '{late} s') AS {text};\n" for name, (late, text) in QUERIES.items())


def send(c, site, number, end, sent):
    for turn in range(10 ** 6):
        if time.time() > end:
            return
        at = now() - random.choice([0, 2000, 5000, 9000, 12000, 20000, 600000]) - random.randrange(1000)
        rows = [{"ts": at - 700 * i, "k": random.randrange(400), "v": (turn * 3 + i) * 101 + number} for i in range(3)]
        batch, nodes = {"source": f"p{number}", "rows": rows}, random.sample(c.at[site], 3)
        spawn(c.call, nodes[1], "/v1/streams/s/batches", batch)
        status, receipt = c.send(nodes, batch, 60, timeout=1)
        sent.append((site, rows, receipt if status == 200 else None, now() // 1000))
        time.sleep(0.03)


def watch(c, node, query, delays):
    for line in c.request(node, f"/v1/queries/{query}/windows", timeout=60):
        if b'"rows"' in line:
            event = json.loads(line[5:])
            delays.append((now() - 1000 * (event["window"] + 1), event["late"]))


def expected(rows, text, late, window, first):
    taken = lambda row: row["ts"] // 1000 if row["arrived"] is None else max(row["ts"] // 1000, row["arrived"] - late)
    if text == SUM:
        counted = [row["v"] for row in rows if max(first, window - 2) <= taken(row) == row["ts"] // 1000 <= window]
        return [{"n": len(counted), "total": sum(counted) if counted else None}]
    newest = {row["k"]: row["v"] for row in sorted(rows, key=lambda row: (row["ts"], -row["v"])) if first <= taken(row) < window}
    return [{"k": k, "v": v} for k, v in sorted(newest.items()) if v % 3]


def test(c):
    firsts = {query["name"]: query["first_window"] for query in c.call("a-1", "/v1/queries")[1]["queries"]}
    time.sleep(8)
    sent, delays, end = [], [], time.time() + SECONDS
    spawn(watch, c, "a-1", "patient_sum", delays)
    senders = [spawn(send, c, site, number, end, sent) for number, site in enumerate("aabb")]
    for node, fault in [("b-1", "kill"), ("a-2", "pause"), ("b-2", "wipe"), ("a-3", "kill")]:
        time.sleep(7)
        c.pause(node) if fault == "pause" else c.kill(node)
        time.sleep(4)
        if fault == "wipe":
            shutil.rmtree(f"{c.work}/{node}")
        c.pause(node, False) if fault == "pause" else c.start(node)
        need(c.ready(node), node + " did not come back")
    for sender in senders:
        sender.join()
    need(all(receipt for _, _, receipt, _ in sent), "a batch got no receipt")
    last = now() // 1000 + 2
    time.sleep(L + 6)

    lines = [line for site in "ab" for line in c.export(site + "-2", last - 2000, last + L)]
    arrived = {row["v"]: line.get("arrived") for line in lines for row in line["rows"]}
    wrong, rows = [], []
    for _, batch, receipt, answered in sent:
        when = arrived.get(batch[0]["v"], -1)
        if not (max(receipt["late_windows"]) < (when or 0) <= answered if receipt["late_windows"] else when is None):
            wrong.append(f"{batch} arrived in {when}, with {receipt} in {answered}")
        rows += [{**row, "arrived": when if row["ts"] // 1000 in receipt["late_windows"] else None} for row in batch]

    start, inputs = min(firsts.values()), []
    for a, z in [(start, last - 30), (last - 29, last + L)]:
        done = c.braid("export", "s", f"{a}.jsonl", "--from", str(a), "--to", str(z))
        need(done.returncode == 0, done.stderr)
        inputs += ["--input", f"s={a}.jsonl"]
    for name, (late, text) in QUERIES.items():
        first = firsts[name]
        done = c.braid("run", "q.sql", *inputs, "--query", name, "--from", str(first), "--to", str(last))
        offline = {event["window"]: event["rows"] for event in map(json.loads, done.stdout.splitlines())}
        for node in ("a-1", "b-2"):
            for window, event in c.windows(node, first, last, name).items():
                if not event["rows"] == offline.get(window) == expected(rows, text, late, window, first):
                    wrong.append(f"{name} {window} at {node}: {event['rows']}, offline {offline.get(window)}, model {expected(rows, text, late, window, first)}")
    waits = sorted(delay - 1000 * L for delay, _ in delays[1:])
    if waits[0] < 0 or any(late != (delay > 1000 * L + 2000) for delay, late in delays if abs(delay - 1000 * L - 2000) > 200):
        wrong.append(f"untrue times: {delays}")
    say(len(rows), "rows,", sum(row["arrived"] is not None for row in rows), "late; delay past the lateness: median", waits[len(waits) // 2], "ms, worst", waits[-1])
    raise Verdict(int(bool(wrong)), f"{len(wrong)} wrong. " + "\n".join(text[:500] for text in wrong[:4]))


Cluster({"a": 3, "b": 3}, SQL).run(test)
