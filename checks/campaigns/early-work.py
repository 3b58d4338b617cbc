#!/usr/bin/env python3
"""early-work.py SEED [SECONDS [QUERIES [SITES [ROWS]]]] [calm] [greedy] [jit] [many] [columns]: drawn queries over every type, while guesses miss and nodes fail.

Probes come at the last moment, die, race overlapping batches and send backlogs. Queries are created and replaced meanwhile. Every window must
come once and in order, be the same at all consoles, and equal rig/drawn.py's answer over the receipts. `greedy` adds queries and batches that
fill the heap. `many` gives thousands of small groups. `columns` adds columns to the stream. `calm` has no faults of nodes."""
from rig import *
from rig.drawn import *
from rig.judging import Recorder
from rig.wide import WideCluster

numbers = [int(word) for word in sys.argv[1:] if word.isdigit()]
SEED, SECONDS, QUERIES, SITES, ROWS = numbers + [1, 120, 30, 2, 40][len(numbers):]
GREEDY, draw = "greedy" in sys.argv, random.Random(SEED)
first = {f"q{n}": Query(draw, ["allowed_lateness = '8 s'"] * (n % 12 == 11)) for n in range(QUERIES)}
founding = list(first)[:QUERIES // 2]
c = WideCluster({site: 3 for site in ["ams", "nyc", "fra", "tyo"][:SITES]}, STREAM + "".join("CREATE " + first[name].text(name) for name in founding),
                heap="256m" if GREEDY else "512m", jit="jit" in sys.argv)
c.java += " -XX:ActiveProcessorCount=4" * ("many" in sys.argv)
record = Recorder(c.form())
for name in founding:
    record.adopt(name, first[name])
record.apply({name: query for name, query in first.items() if name not in founding})


def to_come(r):
    """Fields that become columns in mid-run."""
    return {f"z{n}": r.choice([None, r.randrange(100)]) for n in range(8 * ("columns" in sys.argv))}


def add_columns():
    r = random.Random(f"{SEED}/columns")
    for n in range(8):
        time.sleep(r.uniform(0.5, 1.5) * SECONDS / 12)
        need(c.api("sql", f"ALTER STREAM m ADD COLUMN z{n} BIGINT;")[0] == 200, "no column was added")
        query, z = Query(r), column(f"z{n}", "int")
        query.aggregates[-1], query.kinds[-1], query.slacks[-1] = Aggregate(f"SUM(z{n})", "int", sum, z, None, 0), "int", 0
        record.apply({f"with_z{n}": query})


def batch_of(r, source, begin, until, rows, wild):
    return {"source": source, "from": begin, "until": until, "rows": [{"ts": r.randrange(begin, until), **drawn_row(r, wild, 20_000 * ("many" in sys.argv)), **to_come(r)} for _ in range(rows)]}


def probe(site, habit):
    r, lives = random.Random(f"{SEED}/{site}/{habit}"), 0
    while not record.is_over:
        source, until, lives = f"{site}-{habit}-{lives}", now(), lives + 1
        record.send(site, batch_of(r, source, until - 1, until, 0, 0))
        death = until + r.randrange(2000, 7000) if habit == "dying" else math.inf
        while until < death and not record.is_over:
            begin, until = until, (until // 1000 + 1) * 1000 if habit in ("tardy", "slow") else until + r.randrange(150, 600)
            delay = {"tardy": r.choice([0, 0, 300, 500, 700, 900, 1000, 1100, 1300]), "slow": r.choice([0] * 8 + [3000, 5000])}.get(habit, 0)
            is_quiet = random.Random(f"{SEED}/{until // 10_000}").random() < 0.5  # Guesses are rationed, so they must hit too.
            delay *= not is_quiet or r.random() < 0.1
            wild = r.choice([0, 0.3]) if habit == "tardy" else r.choice([0] * 12 + [0.02, 0.5])
            batch = batch_of(r, source, begin, until, r.choice([0, 1, ROWS, ROWS] + [ROWS * 4] * (habit == "steady")), wild)
            time.sleep(max(0, until + delay - now()) / 1000)
            if habit == "racing" and r.random() < (0.03 if is_quiet else 0.4):
                rival = batch_of(r, source, r.randrange(begin, until), until, ROWS, 0.1)
                for thread in [spawn(record.send, site, each, turn) for turn, each in enumerate([batch, rival, batch], r.randrange(3))]:
                    thread.join()
            else:
                spawn(record.send, site, batch, r.randrange(3))
    record.send(site, {**batch_of(r, source, until, until + 1, 0, 0), "last": True})


def change_queries():
    r = random.Random(f"{SEED}/changes")
    while not record.is_over:
        time.sleep(r.uniform(3, 12))
        name = r.choice([name for name in first if not first[name].options] + [f"new{len(record.versions)}"] * (QUERIES // 3))
        record.apply({name: Query(r)})
        order = {"stage": r.choice([1, 1, 2]), "slices": r.choice([1, 2, 3, 5])}
        record.tally["orders to slice"] += sum(c.api("slices/" + name, order, "PUT", 10)[0] == 200 for name in r.sample(list(first), 3))
        if r.random() < 0.4:
            c.api(f"priorities/{r.choice(list(first))}", {"priority": r.choice(["normal", "protected"])}, "PUT", 10)


def be_greedy():
    """Its queries may be stopped, and are not judged."""
    r = random.Random(f"{SEED}/greed")
    for n in range(10**6):
        key = " || ".join(["COALESCE(t, '')", "CAST(i AS VARCHAR)", "source"] + [f"'{'x' * 5000}'"] * r.choice([1, 4, 12]))
        source = r.choice(["m", "HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '50' SECOND)"])
        say("greedy:", str(c.api("queries", f"CREATE QUERY greedy{n} AS SELECT k, COUNT(DISTINCT {key}) AS n, MAX({key}) AS x FROM {source} GROUP BY k;"))[:60])
        site = r.choice(list(c.at))
        time.sleep(r.uniform(3, 8))
        at = now()
        for part in range(3):
            rows = [{**drawn_row(r, 0), **to_come(r), "ts": at, "t": str(j) + "y" * 60_000} for j in range(r.choice([3, 20]))]
            spawn(record.send, site, {"source": f"large-{n}-{part}", "from": at, "until": at + 1, "last": True, "rows": rows}, part)
        time.sleep(r.uniform(8, 15))
        c.api(f"queries/greedy{n}", method="DELETE")
        if record.is_over:
            return


def fault():
    kind, node, seconds = draw.choice(["kill", "kill", "pause", "pause", "disk", "cut", "cut site", "one way", "loss"]), draw.choice(c.nodes), draw.choice([0.4, 1.5, 4, 9])
    site = c.at[node.split("-")[0]]
    if kind == "disk" and not eventually(lambda: (page := c.api("ok-to-stop?nodes=" + node, seconds=5))[0] == 200 and page[1].get("ok"), 10, 1):
        kind = "pause"
    time.sleep(draw.random())
    say("FAULT", kind, node, seconds)
    record.tally[kind] += 1
    {"kill": lambda: c.kill(node), "disk": lambda: (c.kill(node), c.wipe(node)), "pause": lambda: c.pause(node), "cut": lambda: c.cut([node]),
     "cut site": lambda: c.cut(site), "one way": lambda: c.cut([node], both=False), "loss": lambda: c.wan("loss", site, c.others(site), 20)}[kind]()
    time.sleep(seconds)
    if kind in ("kill", "disk"):
        c.start(node)
        need(c.ready(node), node + " did not come back")
    else:
        c.resume(node) if kind == "pause" else c.heal()


threads = [spawn(probe, site, habit) for site in c.at for habit in ["steady", "steady2", "steady3", "tardy", "slow", "dying", "racing"]]
threads += [spawn(change_queries)] + ([spawn(be_greedy)] if GREEDY else []) + ([spawn(add_columns)] if "columns" in sys.argv else [])
end = time.time() + SECONDS
while time.time() < end:
    time.sleep(draw.uniform(4, 10))
    record.note_guesses()
    record.restart_the_dead()
    if "calm" not in sys.argv:
        fault()
record.finish(threads)
