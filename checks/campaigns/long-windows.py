#!/usr/bin/env python3
"""Long windows, and queries that start in raw history, through faults. Each window is compared with plain sums, with `braid run` and with the live query's.
    long-windows.py [HOURS [ROWS_A_SECOND]]      Needs root, loop devices and libfaketime.
The cluster forms with clocks that are HOURS slow. Once they are right, its probes send all that time's rows."""
import bisect, collections, itertools, math
from rig import *

HOURS, RATE = ([int(it) for it in sys.argv[1:]] + [3, 4][len(sys.argv) - 1:])
M = "TABLE measurements, DESCRIPTOR(ts)"
HOPS = f"SELECT k AS g, COUNT(*) AS n, SUM(x) AS s FROM HOP({M}, INTERVAL '10' SECOND, INTERVAL '2' HOUR) GROUP BY window_end, k"
QUERIES = {
    "hops": "AS " + HOPS,
    "patient": "WITH (allowed_lateness = '30 s', retention = '40 d') AS " + HOPS,
    "lagged": f"AS SELECT site AS g, COUNT(*) AS n, SUM(x) AS s FROM LAGGED({M}, INTERVAL '70' MINUTE) GROUP BY site",
    "of_results": "AS WITH t AS (SELECT THIS_SECOND() AS ts, k, COUNT(*) AS n, SUM(x) AS s FROM measurements GROUP BY k)"
                  " SELECT k AS g, SUM(n) AS n, SUM(s) AS s FROM HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '2' HOUR) GROUP BY window_end, k",
    "newest": "AS WITH t AS (SELECT THIS_SECOND() AS ts, source, COUNT(*) AS n, SUM(x) AS s FROM measurements GROUP BY source)"
              " SELECT source AS g, n, s FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(source))"}
script = lambda suffix: "".join(f"CREATE QUERY {name}{suffix} {text};\n" for name, text in QUERIES.items())
slow, saved = HOURS * 3_600_000, []


def send(site, source, begin, until, count):
    batch = {"source": source, "from": begin, "until": until, "rows": [{"ts": random.randrange(begin, until), **c.usual_row()} for _ in range(count)]}
    status, receipt = c.send(c.at[site], batch, 300, stream="measurements", timeout=3)
    need(status == 200, f"a batch got {status} {receipt}")
    saved.extend((row["ts"] // 1000, site, row["k"], row["x"]) for row in batch["rows"] if row["ts"] // 1000 not in receipt["late_windows"])


def probe(site, number):
    until = now() - slow
    while True:
        if now() - slow < until + 250:
            time.sleep(0.25)
        begin, until = until, min(now() - slow, until + 60_000)
        send(site, f"{site}-{number}", begin, until, math.ceil(RATE * (until - begin) / 1000))
        if number == 2 and random.random() < 0.05 and now() - slow < until + 1000:
            time.sleep(4)


def wrong_sums(name, windows):
    column = 1 if name == "lagged" else 2
    groups = collections.defaultdict(list)
    for row in sorted(row for row in saved if row[0] >= first):
        groups[row[column]].append(row)
    sums = {g: ([row[0] for row in rows], [0, *itertools.accumulate(row[3] for row in rows)]) for g, rows in sorted(groups.items())}
    for event in windows:
        window = event["window"]
        start, end = ((window - 4200) // 60 * 60, window) if name == "lagged" else (window + 1 - 7200, window + 1) if window % 10 == 9 else (0, 0)
        spans = [(g, bisect.bisect_left(times, start), bisect.bisect_left(times, end), totals) for g, (times, totals) in sums.items()]
        if event["rows"] != [{"g": g, "n": b - a, "s": totals[b] - totals[a]} for g, a, b, totals in spans if b > a]:
            yield window


def recovers(what):
    began = time.time()
    due = lambda query: max(began, time.time() - 3) - 30 * query.startswith("patient")
    on_time = lambda: all(windows and windows[-1]["window"] >= due(query) for (_, query), windows in c.seen.items())
    need(eventually(lambda: on_time() or c.ends, 120 + 60 * HOURS) and not c.ends, f"after {what}: {c.behind()} {c.ends} {c.problems()}")
    say(f"on time within {time.time() - began:.0f} s of", what)


def power_loss():
    c.lose_power(c.nodes)
    c.form()


own_network()
c = Cluster({"ams": 3, "nyc": 3}, NUMBERS + "ALTER STREAM measurements SET (retention = '40 d', failover = '500 ms');\n", places=PLACES, jit=True, retention="40d")
c.real_disks()
for node in c.nodes:
    c.clock(node, -HOURS * 3600)
c.form()
first = (now() - slow) // 1000 + 3
c.must(f"queries?from={first}", script(""))
time.sleep(4)
for site, number in itertools.product(c.at, range(3)):
    spawn(probe, site, number)
time.sleep(8)
c.stop()
c.environment, slow = {}, 0
c.form()
live = {name: c.watch("ams-1", name, first) for name in QUERIES}
recovers(f"the backlog of {HOURS} h")

time.sleep(75)
exported = this_window() - 40
with open("export.jsonl", "w") as file:
    for site in c.at:
        for begin in range(first, exported + 35, 3600):
            file.writelines(json.dumps({**line, "site": site, "region": PLACES[site][0]}) + "\n" for line in c.export(site + "-1", begin, min(begin + 3599, exported + 35), "measurements")[1])
c.must("retention", {"retention_s": 60}, "PUT")
for site in c.at:
    c.await_expiry(site, "measurements", exported)

c.must("slices/hops", {"stage": 2, "slices": 2}, "PUT")
c.must("slices/of_results", {"stage": 2, "slices": 2}, "PUT")
time.sleep(15)
recovers("a split")
twins = {replica["node"] for replica in c.must("queries/hops/explain")["stages"][2]["replicas"] if replica["slice"] == 0}
c.kill(*twins)
c.form(*twins)
recovers("the death of both replicas")
c.kill("nyc-1")
c.wipe("nyc-1")
c.form("nyc-1")
time.sleep(20)
power_loss()
recovers("a lost disk and a power loss")

began = time.time()
c.must(f"queries?from={first}", script("_again"))
again = {name: c.watch("nyc-2", name + "_again", first) for name in QUERIES}
need(eventually(lambda: again["hops"].last() > first + 1200 * HOURS, 60 + 30 * HOURS, 0.05), f"no replay: {c.behind()} {c.ends}")
say(f"{(again['hops'].last() - first) / (time.time() - began):.0f} windows a second from history")
need("catching up" in c.command("status").stdout, "status shows no progress")
power_loss()
recovers("a power loss amid the replay")

open("run.sql", "w").write(NUMBERS + script(""))
need(any(event["missing_sources"] for event in live["hops"].windows[:exported - first]), "history has no late row")
faults = []
essence = lambda event: (event["window"], event["rows"], event.get("partial", False))
for name in QUERIES:
    run = c.braid("run", "run.sql", "--query", name, "--input", "measurements=export.jsonl", "--from", str(first), "--to", str(exported), timeout=900)
    offline = [json.loads(line) for line in need(run.stdout, run.stderr).splitlines()]
    windows, replayed = list(live[name].windows), list(again[name].windows)
    wrong = {"order": [event["window"] for i, event in enumerate(windows) if event["window"] != first + i],
             "plain sums": [] if name in ("patient", "newest") else list(wrong_sums(name, windows[:-3])),
             "braid run": [a["window"] for a, b in zip(windows, offline) if essence(a) != essence(b)],
             "replay": [a["window"] for a, b in zip(windows, replayed) if (essence(a), a["missing_sources"]) != (essence(b), b["missing_sources"])]}
    say(name, f"has {len(windows)} windows, {len(replayed)} replayed and {len(offline)} offline;", sum(event["missing_sources"] > 0 for event in windows), "lack sources")
    faults += [f"{name} differs from {what} in {len(some)} windows from {some[0]}" for what, some in wrong.items() if some]

end = exported // 10 * 10
by_duckdb = c.must("select", f"SELECT k AS g, count(*) AS n, sum(x) AS s FROM measurements WHERE NOT late AND ts >= to_timestamp({end - 7200}) AND ts < to_timestamp({end}) GROUP BY k ORDER BY k")["rows"]
if by_duckdb != live["hops"].windows[end - 1 - first]["rows"]:
    faults.append("hops differs from DuckDB")
kept = c.must("select", f"SELECT count(*) AS n FROM patient_again WHERE window_time < to_timestamp({end})")["rows"][0]["n"]
if kept != sum(len(event["rows"]) for event in live["patient"].windows[:end - first]):
    faults.append("the replay's kept results differ")
conclude("; ".join(faults))
