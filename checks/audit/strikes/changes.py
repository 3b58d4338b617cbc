#!/usr/bin/env python3
"""Queries that share stages or read a table are created, replaced, split and dropped, while nodes and sites fail and input expires."""
import functools, itertools, os, time

from clients import Clients, grouped
from cluster import Cluster, check, eventually, now, say, spawn

PAST = "DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '8' SECOND"
TABLE = "LATEST(TABLE changes, DESCRIPTOR(ts), DESCRIPTOR(k))"
total = lambda rows: sum(r["v"] for r in rows)
# Each shape: its SQL after the version's number, how many windows it reads, and its rows for a group.
SHAPES = [
    ("k, COUNT(*) AS n, SUM(v) AS s FROM m GROUP BY k", 1, lambda g: [len(g), total(g)]),
    ("k, MAX(v) AS hi, MIN(v) AS lo FROM m GROUP BY k", 1, lambda g: [max(r["v"] for r in g), min(r["v"] for r in g)]),
    ("k, SUM(v) AS s FROM m WHERE v % 3 = 0 GROUP BY k", 1, lambda g: (g := [r for r in g if r["v"] % 3 == 0]) and [total(g)]),
    ("k, COUNT(DISTINCT source) AS d, COUNT(*) FILTER (WHERE v < 500) AS n FROM m GROUP BY k", 1,
     lambda g: [len({r["source"] for r in g}), sum(r["v"] < 500 for r in g)]),
    (f"k, SUM(v) AS s FROM HOP(TABLE m, {PAST}) GROUP BY k", 8, lambda g: [total(g)]),
    (f"k, COUNT(*) AS n, MAX(v) AS hi FROM HOP(TABLE m, {PAST}) GROUP BY k", 8, lambda g: [len(g), max(r["v"] for r in g)]),
]
shapes, numbers = {}, itertools.count(1)


def query(name, shape, options=""):
    version = next(numbers)
    shapes[version] = SHAPES[shape]
    return f"CREATE OR REPLACE QUERY {name} {options} AS SELECT {version} AS version, {SHAPES[shape][0]};"


def table(name, options=""):
    return f"CREATE OR REPLACE QUERY {name} {options} AS SELECT k % 50 AS key{next(numbers)}, SUM(v) AS v FROM {TABLE} WHERE v % 4 <> 0 GROUP BY 1;"


PATIENT = "WITH (leave_out_after = '6 s')"
SQL = ("CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT); CREATE STREAM t (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT);"
       "CREATE VIEW changes AS SELECT ts, k, v FROM t;" + query("a", 0) + query("b", 4) + query("c", 5)
       + query("goes_on", 4, PATIENT) + table("routes") + table("routes_go_on", PATIENT))
running, created = ["a", "b", "c"], itertools.count()


def watch(name, first):
    for site in c.at:
        clients.watch(c.dice.choice(c.at[site]), name, first)


def change(what, *request, **more):
    status, reply = c.command(*request, **more)
    say(what, status, "" if status == 200 else reply)
    return reply if status == 200 else None


def change_queries():
    while not calm and not clients.stopping.wait(c.dice.uniform(2, 6)):
        roll, name, shape = c.dice.random(), c.dice.choice(running), c.dice.randrange(len(SHAPES))
        if c.dice.random() < 0.4:
            name, order = c.dice.choice([name, name, "goes_on"]), {"stage": c.dice.choice([1, 2]), "slices": c.dice.choice([1, 2, 4])}
            change(f"slice {name} {order}", "slices/" + name, order, "PUT")
        elif roll < 0.3 and len(running) < 6:
            name = f"q{next(created)}"
            if reply := change("create " + name, "queries" + c.dice.choice(["", "?from=-10"]), query(name, shape)):
                running.append(name)
                watch(name, reply["queries"][0]["first_window"])
        elif roll < 0.55:
            change("replace " + name, "queries", query(name, shape))
        elif roll < 0.7:
            change("priority of " + name, "priorities/" + name, {"priority": c.dice.choice(["normal", "protected"])}, "PUT")
        elif roll < 0.85 and len(running) > 3:
            dropped.add(name)
            if change("drop " + name, "queries/" + name, method="DELETE"):
                running.remove(name)
        else:
            change("replace the table's query", "queries", table("routes"))


def whole():
    def clear(node):
        warnings = c.warnings(node)
        return warnings is not None and not warnings & {"ingest-history-incomplete", "ingest-merging"}
    return c.ready(*c.nodes) and eventually(lambda: all(map(clear, c.nodes)))


def lose_disks():
    for site in c.at:
        c.restart(c.dice.choice(c.at[site]), c.dice.choice(["empty", "old"]))


def lose_power():
    for node in c.nodes:
        c.kill(node)
    for node in c.nodes:
        c.restart(node)


def all_sites_count():
    return eventually(lambda: not any(w[-1].get("left_out_sites") for key, w in list(clients.seen.items()) if w and key not in clients.ends))


def freeze_a_site():
    all_sites_count()  # a query that reads only one other site may not leave this one out
    site = c.dice.choice(list(c.at))
    say("pause", site)
    for node in c.at[site]:
        c.pause(node)
    clients.flowing("where a query may leave a silent site out", [n for n in c.nodes if n not in c.at[site]], ["goes_on", "routes_go_on"], 60)
    for node in c.at[site]:
        c.resume(node)


def suspend_a_site():
    site = c.dice.choice(list(c.at))
    change("suspend " + site, f"sites/{site}/suspend", "")
    time.sleep(10)
    c.restart(c.dice.choice(c.at[site]), "empty")
    time.sleep(10)
    change("resume " + site, f"sites/{site}/resume", "")


def raise_retention_and_suspend():
    change("longer retention", "retention", {"retention_s": 3600}, "PUT")
    suspend_a_site()
    change("shorter retention", "retention", {"retention_s": 90}, "PUT")


def expect_query(name, event):
    if not event["rows"]:
        return [["some row"]] if sum(r["site"] not in event.get("left_out_sites", []) for r in measured[event["window"]]) > 40 else []
    version, window = event["rows"][0]["version"], event["window"]
    _, reach, aggregate = shapes[version]
    rows = [r for w in range(max(window - reach + 1, begins[version]), window + 1) for r in measured[w]
            if r["site"] not in event.get("left_out_sites", [])]
    return [[version, *key, *values] for key, group in grouped(rows, "k") if (values := aggregate(group))]


@functools.cache
def table_before(window, left_out):
    rows = [r for w in changed if w < window for r in changed[w] if r["site"] not in left_out]
    newest = [min(group, key=lambda r: (-r["ts"], r["v"])) for _, group in grouped(rows, "k")]
    return [[*k, total(g)] for k, g in grouped([{**r, "k": r["k"] % 50} for r in newest if r["v"] % 4], "k")]


FAULTS = [lose_disks, freeze_a_site, suspend_a_site, raise_retention_and_suspend, lose_power, lose_disks]
sites = {"ams": ("europe", 3, ["m", "t"]), "fra": ("europe", 3, ["m", "t"]), "nyc": ("america", 3, ["m", "t"])}
with Cluster(sites, SQL, retention="90s") as c:
    clients, calm, dropped = Clients(c), False, set()
    for name in running + ["goes_on", "routes", "routes_go_on"]:
        watch(name, clients.first)
    time.sleep(2)
    for site in c.at:
        for index in range(2):
            clients.run(clients.probe, site, "m", index, lambda dice: [{"k": dice.randrange(12), "v": dice.randrange(1000)} for _ in range(20)])
        # Few keys change often, and most so rarely that their rows expire.
        clients.run(clients.probe, site, "t", 2, lambda dice: [{"k": int(1000 * dice.random() ** 4), "v": dice.randrange(1000)}][:dice.randrange(2)])
    clients.flowing("at first")
    for node in c.nodes:
        c.keep_old_disk(node)
    changer = spawn(change_queries)
    time.sleep(60)
    for fault in c.dice.sample(FAULTS, int(os.environ.get("STRIKES", len(FAULTS)))):
        say("---", fault.__name__)
        fault()
        if not (clients.flowing("afterwards", seconds=180) and check("all are whole again", whole())):
            break
    calm = True
    changer.join()
    check("every site counts again", all_sites_count())
    clients.stop()
    say("shared jobs", {name: c.command(f"queries/{name}/explain")[1].get("sharing", {}).get("job") for name in running})
    check("only dropped queries end", all(name in dropped for _, name in clients.ends), clients.ends)
    clients.judge_order()
    measured, changed, begins = clients.rows("m"), clients.rows("t"), {}
    for windows in clients.seen.values():
        versions = [(w["rows"][0]["version"], w["window"]) for w in windows if w["rows"] and "version" in w["rows"][0]]
        if versions != sorted(versions):
            check("no earlier version returns", False, windows[0]["query"])
        for version, window in versions:
            begins[version] = min(window, begins.get(version, window))
    for name in sorted({name for _, name in clients.seen}):
        clients.judge(name, (lambda e: table_before(e["window"], tuple(e.get("left_out_sites", ())))) if name.startswith("routes")
                      else functools.partial(expect_query, name))
