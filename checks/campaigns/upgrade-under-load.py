#!/usr/bin/env python3
"""A cluster of RELEASE_0_6 runs until its first input has expired, and is killed and upgraded under probes and consoles that go on. One node is killed
again as it starts. Then queries get readers and twins, and a disk is lost. Every window must follow from the receipts, and earlier ones must replay unchanged."""
from rig import *
from rig import asking

SUMS = "SELECT COUNT(*) AS n, SUM(v) AS total FROM "
TEXTS = {"plain": SUMS + "m", "hop": SUMS + "HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND)",
         "days": SUMS + "HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' DAY)", "newest": SUMS + "LATEST(TABLE kv, DESCRIPTOR(ts), DESCRIPTOR(k))",
         "of_sums": SUMS + "LATEST(TABLE sums, DESCRIPTOR(t), DESCRIPTOR(k))",
         "joined": SUMS + "(SELECT r.v FROM m JOIN rules r ON m.k = r.k)", "called": "SELECT COUNT(*) AS n, SUM(twice(v)) / 2 AS total FROM m"}
SQL = """CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT) WITH (retention = '1 d'); CREATE TABLE rules (k BIGINT PRIMARY KEY, v BIGINT);
CREATE FUNCTION twice AS 'Twice.of'; CREATE VIEW kv AS SELECT ts, k, v FROM m; CREATE VIEW sums AS SELECT k, MAX(ts) AS t, SUM(v) AS v FROM m GROUP BY k;
CREATE VIEW many AS SELECT k, MAX(ts) AS t, SUM(v) AS v FROM m GROUP BY k HAVING SUM(v) > 500;
CREATE QUERY of_many AS SELECT COUNT(*) AS n FROM LATEST(TABLE many, DESCRIPTOR(t), DESCRIPTOR(k));
""" + "".join(f"CREATE QUERY {name} WITH (retention = '1 d') AS {text};\n" for name, text in TEXTS.items())
rules = []


def model(name, w, rows):
    earlier = [x for x in sorted(rows) if x < w]
    if name in ("plain", "called", "reader"): return [r["v"] for r in rows[w]]
    if name in ("hop", "days"): return [r["v"] for x in earlier + [w] if name == "days" or x > w - 10 for r in rows[x]]
    if name == "newest": return list({r["k"]: r["v"] for x in earlier for r in sorted(rows[x], key=lambda r: (r["ts"], -r["v"]))}.values())
    if name == "joined": return [table[r["k"]] for table in [{k: v for since, k, v in rules if since <= w}] for r in rows[w] if r["k"] in table]
    table = {}
    for x in earlier:
        sums = collections.Counter()
        for r in rows[x]: sums[r["k"]] += r["v"]
        table.update(sums)
    return list(table.values())


def change_rules(c, seconds):
    for _ in range(seconds // 2):
        k, v = random.randint(1, 5), random.randrange(1000)
        rules.append((c.must("sql", f"INSERT INTO rules VALUES ({k}, {v});")["from_window"], k, v)); time.sleep(2)


def scenario(c):
    first = this_window()
    consoles = [Console(c, node, name, first) for name in TEXTS for node in ("a-1", "b-2")]
    probes = [Probe(c, c.at[site], f"{site}{i}", lambda: [{"k": int(random.paretovariate(.4)) % 900, "v": random.randint(1, 999)}]) for site in "ab" for i in range(2)]
    change_rules(c, 20)
    c.await_expiry("a", "m", first + 10)
    change_rules(c, 6)
    c.kill(*c.nodes)
    c.home, upgraded = HOME, this_window()
    c.start("a-1"); time.sleep(random.uniform(.5, 3)); c.kill("a-1")
    c.form()
    change_rules(c, 16)
    for name, text in {**{name + "_2": TEXTS[name] for name in ("newest", "of_sums")}, "reader": "SELECT n, total FROM plain"}.items():
        consoles.append(Console(c, "b-1", name, c.must("queries", f"CREATE QUERY {name} AS {text};")["queries"][0]["first_window"]))
    if "late rows could not reach" not in str(c.problems()): bug(f"the table over a HAVING was not stopped: {c.problems()}")
    asking.swap_disk(c, "b-2")
    change_rules(c, 30)
    c.kill(*c.nodes); c.form(); change_rules(c, 10)
    if not all(console.flows() for console in consoles): bug(f"some queries don't flow: {c.problems()} {[(k.query, k.refusal, k.end) for k in consoles]}")
    last, rows, wrong = this_window() - 3, counted(probes), collections.defaultdict(list)
    late = sum(r["ts"] // 1000 in reply.get("late_windows", []) for p in probes for b, _, reply in p.sent for r in b["rows"])
    for console in consoles:
        for e in console.windows:
            values = model(console.query.removesuffix("_2"), e["window"], rows)
            if e["window"] <= last and e["rows"] != [{"n": len(values), "total": sum(values) if values else None}]: wrong[console.query].append((e, len(values), sum(values)))
        if console.query in TEXTS:
            answer = asking.ask(c, console.node, f"SELECT n, total FROM {console.query} WHERE window_time >= to_timestamp({first}) AND window_time <= to_timestamp({last}) ORDER BY window_time", 40)
            if answer != (200, [e["rows"][0] for e in console.windows if e["window"] <= last]): wrong["history of " + console.query].append(str(answer)[:200])
        if marked := [e["window"] - upgraded for e in console.windows if e.get("left_out_sites")]: say(console.query, "lacks sites from", marked[0], "s after the upgrade")
    raw = asking.ask(c, "a-2", f"SELECT count(*) AS n FROM m WHERE NOT late AND ts >= to_timestamp({first}) AND ts < to_timestamp({last})", 40)
    if raw != (200, [{"n": sum(len(rows[w]) for w in range(first, last))}]): wrong["raw rows"].append(raw)
    say(f"upgraded at {upgraded}: {sum(len(k.windows) for k in consoles)} windows, {sum(len(p.sent) for p in probes)} batches, {late} late rows, {len(rules)} changes;", c.problems())
    conclude({name: (len(found), found[0]) for name, found in wrong.items()})


functions("Twice", "public class Twice { @UserFunction public static long of(long v) { return 2 * v; } }")
cluster = Cluster({"a": 3, "b": 3}, SQL, retention="60s")
cluster.home = os.environ["RELEASE_0_6"]
cluster.run(scenario)
