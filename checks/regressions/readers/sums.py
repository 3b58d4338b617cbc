#!/usr/bin/env python3
"""sums.py SEED SECONDS [KIND,...]: tables over sums, while sites are left out and come back. Every window is judged, also while it names a site:
it must have all rows of the sites that count, and of each other site exactly those before some second."""
from rig import *
from rig.wide import WideCluster

SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2])
KINDS = (sys.argv[3] if len(sys.argv) > 3 else "cut,cut,down,suspend,kill,wipe,replace,reader,drop,slice").split(",")
SITES = ["ams", "fra", "nyc", "tyo"]
REGION = {s: PLACES[s][0] for s in SITES}
parts = ", ".join(f"SUM(v) FILTER (WHERE site = '{s}') AS {s}" for s in SITES)
totals = ", ".join(f"SUM({s}) AS {s}" for s in SITES)
G = "CASE WHEN k < 10 THEN k ELSE -1 END"
BODY = {"all": f"SELECT {G} AS g, {totals} FROM LATEST(TABLE sums, DESCRIPTOR(t), DESCRIPTOR(k)) GROUP BY g",
        "reg": f"SELECT region, {G} AS g, {totals} FROM LATEST(TABLE regional, DESCRIPTOR(t), DESCRIPTOR(region, k)) GROUP BY region, g",
        "pan": f"SELECT {G} AS g, {totals} FROM HOP(TABLE sums, DESCRIPTOR(t), INTERVAL '1' SECOND, INTERVAL '2' HOUR) GROUP BY g",
        "rpn": f"SELECT region, {G} AS g, {totals} FROM HOP(TABLE regional, DESCRIPTOR(t), INTERVAL '1' SECOND, INTERVAL '2' HOUR) GROUP BY region, g"}
def text(name, leaves=True, late=0, n=0):
    options = ["leave_out_after = '3 s'"] * leaves + [f"allowed_lateness = '{late} s'"] * bool(late)
    return f"QUERY {name} " + f"WITH ({', '.join(options)}) " * bool(options) + "AS " + BODY[name[:3]].replace("SELECT ", f"SELECT {n} AS n, ", 1) + ";\n"
SQL = f"""CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT);
CREATE VIEW sums AS SELECT THIS_SECOND() AS t, k, {parts} FROM s GROUP BY k;
CREATE VIEW regional AS SELECT THIS_SECOND() AS t, region, k, {parts} FROM s GROUP BY region, k;
""" + "".join("CREATE " + text(name) for name in BODY) + "CREATE " + text("all_waits", False)
c = WideCluster({s: {"nodes": 3, "consoles": s in ("ams", "nyc")} for s in SITES}, SQL, heap="256m", retention="60s")
need((done := c.braid("check-config")).returncode == 0, done.stdout + done.stderr)
c.form()
dice, saved, late, faults = random.Random(SEED), {s: collections.defaultdict(collections.Counter) for s in SITES}, [], []
BEGIN = this_window() + 3


def probe(site, name):
    until, turn = BEGIN * 1000 - 2500, 0
    while True:
        time.sleep(.5)
        begin, until = until, min(now(), until + 20_000)
        if until <= begin: until = begin; continue
        rows = [{"ts": w * 1000 + 500, "k": k, "v": random.randrange(1, 10**9)} for w in range(begin // 1000, until // 1000 + 1) if begin <= w * 1000 + 500 < until and w >= BEGIN
                for k in [w] + [random.randrange(10)] * (random.random() < .08)]
        while True:
            status, reply = c.post(c.at[site][turn % 3], {"source": name, "from": begin, "until": until, "rows": rows}, timeout=2)
            if status not in (0, 429, 503): break
            turn += 1; time.sleep(.1)
        for row in rows:
            if status != 200 or row["ts"] // 1000 in reply["late_windows"]: late.append((site, row["ts"] // 1000, status))
            else: saved[site][row["ts"] // 1000][row["k"]] += row["v"]


for site in SITES:
    for n in range(2): spawn(probe, site, f"{site}-p{n}")
consoles, lateness = {}, {}
def watch(name, first):
    for node in ("ams-1", "nyc-2"): consoles[name, node] = Console(c, node, name, first)
names = [*BODY, "all_waits"]
for name in names: watch(name, BEGIN)
def note(*what): say(this_window() - BEGIN, *what)
def ask(path, body=None, method=None):
    status, reply = c.api(path, body, method, seconds=8, at=[n for n in c.at["ams"] if n in c.processes] or None)
    note(path, (body or "")[:110].replace("\n", " "), status, str(reply)[:260]); return status, reply
busy, wiped = set(), {}


def fault(kind, site, seconds):
    nodes = c.at[site]
    if kind == "cut": note(kind, site, seconds); c.cut(nodes); time.sleep(seconds); c.wan("heal", nodes, [n for n in c.others(nodes) if n[:3] not in cut - {site}])
    if kind == "down": note(kind, site, seconds); c.kill(*nodes); time.sleep(min(seconds, 30)); c.start(*nodes); time.sleep(10)
    if kind == "suspend":
        c.command("site", "suspend", site, "--at", "ams-1", timeout=20); note(kind, site, seconds); time.sleep(seconds)
        eventually(lambda: c.command("site", "resume", site, timeout=20).returncode == 0, 60, 3)
    if kind in ("kill", "wipe"):
        node = dice.choice(nodes); note(kind, node); c.kill(node)
        if kind == "wipe" and time.time() - wiped.get(0, 0) > 70: c.wipe(node); wiped[0] = time.time()
        time.sleep(seconds / 4); c.start(node); time.sleep(12)
    note("over", kind, site); busy.discard(site); cut.discard(site)


cut, threads, end = set(), [], time.time() + SECONDS
time.sleep(min(45, SECONDS / 4))
while time.time() < end:
    time.sleep(dice.uniform(3, 14))
    kind, name = dice.choice(KINDS), dice.choice(names)
    if kind == "replace": ask("sql", "CREATE OR REPLACE " + text(name, name != "all_waits", dice.choice([0, 0, 0, 4]) * (name[:3] in ("all", "reg")), dice.randrange(1000)))
    elif kind == "reader" and len(names) < 9:
        new = f"{dice.choice(['all', 'reg'])}_{this_window() - BEGIN}"
        if ask("sql", "CREATE " + text(new, True, dice.choice([0, 0, 4]), 1))[0] == 200: names.append(new); watch(new, None)
    elif kind == "drop":
        if sum(n[:3] == name[:3] for n in names) > 1 and ask("queries/" + name, method="DELETE")[0] == 200: names.remove(name)
    elif kind == "slice": c.command("query", "slice", name, str(dice.choice([1, 2, 3])), "--stage", str(dice.choice([1, 1, 2])), timeout=15)
    elif kind != "reader":
        free = [s for s in (SITES if kind in ("kill", "wipe") else ["fra", "tyo", "fra", "tyo", "nyc"]) if s not in busy]
        if not free or len(busy) >= 2: continue
        busy.add(site := dice.choice(free))
        if kind == "cut": cut.add(site)
        threads.append(spawn(fault, kind, site, dice.choice([8, 20, 45, 80])))
for thread in threads: thread.join()
c.heal(); note("calm")
whole = lambda: all(k.windows and k.last() > this_window() - 9 and not k.windows[-1].get("left_out_sites") for (name, _), k in consoles.items() if name in names)
wrong = collections.defaultdict(list)
if not eventually(whole, 75): wrong["not whole again"].append(([(key, k.last() - BEGIN, k.windows[-1:] and k.windows[-1].get("left_out_sites"), k.status, k.end) for key, k in consoles.items() if key[0] in names], c.problems()))
for line in c.logged("ERROR"): wrong["log"].append(line)
if c.exited(): wrong["exited"].append(c.exited())
time.sleep(1); c.stop()


def judge(name, event):
    w, out, regional, panes = event["window"], event.get("left_out_sites", []), name[:3] in ("reg", "rpn"), name[:3] in ("pan", "rpn")
    got = {(row.get("region"), row["g"]): [row[s] for s in SITES] for row in event["rows"]}
    cuts = dict.fromkeys(SITES, w + panes)
    for s in out:
        total, cuts[s], wanted = 0, BEGIN, got.get((REGION[s] if regional else None, -1), [None] * 4)[SITES.index(s)] or 0
        while total < wanted and cuts[s] <= w: total += saved[s][cuts[s]][cuts[s]]; cuts[s] += 1
    table, model = {}, {}
    for second in range(BEGIN, w + panes):
        for s in SITES:
            for k, v in saved[s][second].items() if second < cuts[s] else []:
                if not v: continue
                key = (REGION[s] if regional else None, k, second if panes else 0)
                if table.get(key, [0])[0] != second: table[key] = [second, {}]
                table[key][1][s] = v
    for (region, k, _), (_, sums) in table.items():
        row = model.setdefault((region, k if k < 10 else -1), [None] * 4)
        for s, v in sums.items(): row[SITES.index(s)] = (row[SITES.index(s)] or 0) + v
    if got != model: wrong["partial and differs" if event.get("partial") and out else "differs"].append((name, w - BEGIN, out, event.get("partial"), [(key, got.get(key), model.get(key)) for key in {*got, *model} if got.get(key) != model.get(key)][:2]))
    return tuple((s, cuts[s] - BEGIN) for s in out), bool(event.get("partial"))


for (name, node), console in consoles.items():
    numbers = [e["window"] for e in console.windows]
    if numbers and numbers != list(range(numbers[0], numbers[-1] + 1)): wrong["order"].append((name, node))
    if name in names and (console.end or console.refusal and console.refusal[0] == 410): wrong["end"].append((name, node, console.end, console.refusal))
    if node == "ams-1":
        spells = []
        for event in console.windows:
            if (state := judge(name, event)) != (spells[-1][1] if spells else None): spells.append((event["window"] - BEGIN, state))
        say(name, len(numbers), *(f"{w}:{dict(s[0])}{'P' * s[1]}" for w, s in spells))
        theirs = {e["window"]: e for e in consoles[name, "nyc-2"].windows}
        for e in console.windows:
            if e["window"] in theirs and any(e.get(f) != theirs[e["window"]].get(f) for f in ("rows", "partial", "left_out_sites")): wrong["consoles differ"].append((name, e["window"] - BEGIN))
say("late:", len(late), [(s, w - BEGIN, status) for s, w, status in late[:5]])
for what, cases in wrong.items():
    say("==", what, len(cases), collections.Counter(case[0] for case in cases) if "differ" in what else "")
    for case in list({str(case[0]): case for case in reversed(cases)}.values())[:8]: print("    ", str(case)[:2500])
conclude(", ".join(wrong))
