#!/usr/bin/env python3
"""past.py SEED ROUNDS: copies of live queries start in raw history, whose input has left the logs, through drawn faults. They must give the live rows."""
import itertools
from rig import *

own_network()
draw, ids = random.Random(int(sys.argv[1])), itertools.count(1)
HOP = "HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL {})"
SUMS = "AS SELECT site, COUNT(*) AS n, SUM(k) AS s FROM {} GROUP BY site"
TEXTS = {"plain": SUMS.format("m"), "waits": "WITH (allowed_lateness = '6 s') " + SUMS.format("m"), "hop": SUMS.format(HOP.format("'20' SECOND")),
         "days": SUMS.format(HOP.format("'2' HOUR")), "days_waits": "WITH (allowed_lateness = '6 s') " + SUMS.format(HOP.format("'2' HOUR")),
         "tab": SUMS.format("LATEST(TABLE keyed, DESCRIPTOR(ts), DESCRIPTOR(g))"),
         "every_row": "AS SELECT ts, k, t, d, a, p, b, source, site, region FROM m",
         "by_value": "AS SELECT PREFIX(a, 24, 48) AS net, COUNT(DISTINCT t) AS texts, COUNT(DISTINCT d) AS numbers, COUNT(DISTINCT source) AS sources FROM m GROUP BY 1"}
VALUES = {"t": [None, "", "a", "東京 😀", "a\0b", " "], "d": [None, 0.0, -0.0, 1e300, 0.1], "b": [None, True, False],
          "a": [None, "10.0.0.1", "::", "2001:db8::1", "::ffff:10.0.0.1", "::1.2.3.4"], "p": [None, "0.0.0.0/0", "::/0", "10.0.0.1/32", "2001:db8::/32"]}
row = lambda: {"k": next(ids), **{column: random.choice(values) for column, values in VALUES.items()}}


def send_backlog():
    site, at = random.choice(list(c.at)), now() - random.choice([2000, 5000, 9000, 25_000])
    if at > 1000 * first: c.send(c.names(site), {"source": f"b{next(ids)}", "site": site, "from": at, "until": at + 1, "last": True, "rows": [{"ts": at, **row()}]}, 100, stream="m")


def without_earlier_input(name, given, start):
    """A new query's input is empty before its first window."""
    each = {w["window"]: w["rows"] for w in live["waits" if "waits" in name else "plain"].windows}

    def rows(w):
        parts = [r for v in range(max(start, w - 19) if name == "hop" else start, w + 1) for r in each[v]]
        return [{"site": site, "n": sum(r["n"] for r in own), "s": sum(r["s"] for r in own)} for site in c.at if (own := [r for r in parts if r["site"] == site])]

    return {w: {"rows": rows(w)} for w in given if w in each}


c = Cluster({"ams": 3, "nyc": dict(nodes=1, region="america")},
            """CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, t VARCHAR, d DOUBLE, a INET, p CIDR, b BOOLEAN) WITH (retention = '1 d');
            CREATE VIEW keyed AS SELECT ts, site, k % 500 AS g, k FROM m;""" + "".join(f"CREATE QUERY {name} {text};\n" for name, text in TEXTS.items()), retention="60s").form()
first = this_window() + 2
sources = [Probe(c, c.names(site), f"{site}-{n}", lambda: [row(), row()], site=site) for site in c.at for n in range(2)]
in_background(send_backlog, .5)
live = {name: Console(c, "ams-1", name, first) for name in TEXTS}
c.await_expiry("ams", "m", first + 60)
wrong, compared = [], 0
for turn in range(int(sys.argv[2])):
    fault, node, start, copies = draw.choice(["kill", "empty", "all", "cut", "replace"]), draw.choice(c.nodes[1:]), first + draw.randrange(50), {}
    say("==", turn, fault, node, start - first)
    for name in draw.sample(list(TEXTS), 4 if turn else len(TEXTS)):
        status, reply = c.api(f"queries?from={start}", f"CREATE QUERY {name}_{turn} {TEXTS[name]}")
        if status == 200: copies[name] = Console(c, draw.choice(c.nodes), f"{name}_{turn}", start)
        else: say("   refused:", name, status, reply)
        if status == 200 and fault == "replace": c.api("queries", f"CREATE OR REPLACE QUERY {name}_{turn} {TEXTS[name].replace('SUM(k)', 'SUM(k) + 0')}")
    if fault in ("kill", "empty"): c.kill(node); c.wipe(*[node] * (fault == "empty")); c.form(node)
    if fault == "all": c.stop(); c.form()
    if fault == "cut": c.cut([node]); time.sleep(8); c.heal()
    for name, copy in copies.items():
        if not copy.flows(20 if wrong else 120): wrong.append((copy.query, copy.node, "stays at", copy.last(), copy.end, copy.refusal)); c.command("status")
        given = {w["window"]: w for w in live[name].windows}
        if name in ("hop", "days", "days_waits"): given = without_earlier_input(name, given, start)
        if [w["window"] for w in copy.windows[:50]] != list(range(start, start + 50)): wrong.append((copy.query, "gap"))
        differing = [(w, given[w["window"]]) for w in list(copy.windows) if w["window"] in given and str(w["rows"]) != str(given[w["window"]]["rows"])]
        if differing: wrong.append((copy.query, len(differing), "windows differ", str(differing[0])[:900]))
        compared += len(copy.windows)
        copy.stopping = True
        c.api("queries/" + copy.query, method="DELETE")
    say("  ", compared, "windows so far;", len(wrong), "wrong", *wrong[-2:])
    eventually(lambda: "history" not in str(c.problems()))
conclude(wrong or c.exited())
