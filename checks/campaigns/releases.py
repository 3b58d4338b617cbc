#!/usr/bin/env python3
"""releases.py CHECKOUT...: one cluster runs each of those built releases in turn, and then this one. Each ends by a power cut under load.

Then each disk is emptied in turn. Every window, export, receipt and table must be as the receipts say. Needs root and loop devices."""
import itertools
from rig import *

own_network()
ids, wrong, SUMS = itertools.count(1), [], "SELECT COUNT(*) AS n, SUM(k) AS s FROM "
TEXTS = {"cnt": SUMS + "m", "hop": SUMS + "HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND)"}
if "LATEST" in text_of(sys.argv[1] + "/docs/sql.md"):
    TEXTS["tab"] = SUMS + "LATEST(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(k))"
    TEXTS["grouped"] = "WITH g AS (SELECT MAX(ts) AS ts, k FROM m GROUP BY k) " + SUMS + "LATEST(TABLE g, DESCRIPTOR(ts), DESCRIPTOR(k))"


def check(when):
    last = this_window()
    given = {(node, name): c.windows_in_time(node, name, since, last, 20 if wrong else 90) for node in c.nodes for name, since in starts.items()}
    time.sleep(2)
    rows, sent = counted(sources), [entry for p in sources for entry in list(p.sent) if entry[0]["until"] < 1000 * last]
    for (node, name), windows in given.items():
        for w in range(starts[name], last + 1):
            ks = [r["k"] for v in {"cnt": [w], "hop": range(w - 9, w + 1)}.get(name, range(first - 9, w)) for r in rows[v]]
            if windows.get(w, {}).get("rows") != [{"n": len(ks), "s": sum(ks) or None}]: wrong.append((when, node, name, w, windows.get(w), len(ks))); break
    for node in c.nodes:
        lines = eventually(lambda: (r := c.export(node, first - 9, last, "m"))[0] == 200 and r[1]) or []
        if sorted(r["k"] for line in lines if line["until"] < 1000 * last for r in line["rows"]) != sorted(r["k"] for batch, *_ in sent for r in batch["rows"]): wrong.append((when, node, "export"))
        for table, condition in ("cnt", "sum(n) AS n FROM cnt WHERE window_time"), ("m", "count(*) AS n FROM m WHERE NOT late AND ts"):
            answer = c.api("select", f"SELECT {condition} BETWEEN to_timestamp({first}) AND to_timestamp({last}.9995)", at=node)
            if answer[0] != 200 or answer[1]["rows"] != [{"n": sum(len(rows[w]) for w in range(first, last + 1))}]: wrong.append((when, node, table, answer))
    for batch, status, reply in random.sample(sent, 200):
        again = c.send(random.sample(c.nodes, 3), batch, stream="m")
        if (status, again[0]) != (200, 200) or any(again[1][k] != reply[k] for k in ("saved", "late_windows")): wrong.append((when, "resend", batch, reply, again))
    say(when, sum(map(len, given.values())), "windows,", len(sent), "batches,", sum(bool(e[2].get("late_windows")) for e in sent), "late;", len(wrong), "wrong", *wrong[:3])


c = Cluster({"ams": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL);\n" + "".join(f"CREATE QUERY {name} AS {text};\n" for name, text in TEXTS.items()))
c.real_disks()
c.home = sys.argv[1]
c.token = c.braid("token", "--cluster", "cluster.yaml", "--role", "admin").stdout.strip()
c.form()
time.sleep(10)
first = this_window()
starts = dict.fromkeys(TEXTS, first)
sources = [Probe(c, c.nodes, f"p{n}", lambda: [{"k": next(ids)} for _ in range(10)]) for n in range(4)]
for home in sys.argv[2:] + [HOME]:
    time.sleep(25)
    c.lose_power(c.nodes)
    c.home = home
    c.form()
check("upgraded")
for name in set(TEXTS) - {"cnt", "hop"}:
    c.must("queries", f"CREATE QUERY {name}_again AS {TEXTS[name]}")
    starts[name + "_again"] = c.must(f"queries/{name}_again")["first_window"]
for node in c.nodes:
    c.lose_power([node]); c.wipe(node); c.form(node)
    time.sleep(10)
    need(eventually(lambda: "incomplete" not in str(c.problems()), 120), "the history stays incomplete")
check("emptied")
conclude(wrong[:3] or c.exited())
