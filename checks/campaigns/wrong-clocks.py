#!/usr/bin/env python3
"""wrong-clocks.py [SEED [EPISODES]]: two sites of three machines. The clocks of one site, or of both, step while nodes restart, reboot or lose a disk.
The probes keep the true time. No row may be late or lost, no window may come before it has ended, and windows and history must equal the receipts.
Needs root and libfaketime. STEPS and EVENTS narrow the draw."""
from rig import *
from rig import asking, layout

own_network()
SEED, EPISODES = int((sys.argv[1:] or [random.randrange(10**6)])[0]), int((sys.argv[2:] or [9])[0])
STEPS = [int(s) for s in os.environ.get("STEPS", "4 -4 45 -45 7200 -7200 400000 -400000").split()]
EVENTS = os.environ.get("EVENTS", "nothing restart-one restart-site restart-all reboot-one reboot-site reboot-all wipe-one cut-site").split()
SQL = """CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);
CREATE QUERY q AS SELECT COUNT(*) AS n, SUM(v) AS total FROM m;"""
dice, wrong = random.Random(SEED), []


def reboot(c, nodes):
    for node in nodes: open(c.homes[node] + "/boot_id", "w").write(f"00000000-0000-4000-8000-{dice.randrange(10**12):012d}\n")


def judge(c, probes, consoles, first, since):
    last = this_window() - 1
    if not all(console.flows(120) for console in consoles): bug(f"results don't flow: {[k.status for k in consoles]} {c.problems()}")
    rows, found = counted(probes), []
    if late := layout.late(probes, since): found.append(f"late rows: { {s: (w[0], len(w)) for s, w in late.items()} }")
    if refused := [(status, reply) for p in probes for batch, status, reply in list(p.sent) if status != 200 and batch["until"] > 1000 * since]: found.append(f"refused: {refused[:2]}")
    for console in consoles:
        for event in list(console.windows):
            got = [row["v"] for row in rows[event["window"]]]
            if since <= event["window"] <= last and event["rows"] != [{"n": len(got), "total": sum(got) if got else None}]: found.append(f"wrong: {event}")
            if event["window"] >= since and event["got"] < 1000 * (event["window"] + 1) - 2000: found.append(f"early: {event}")
    for site in "ab":
        reply = eventually(lambda: (got := c.export(dice.choice(c.at[site]), first, last, "m"))[0] != 503 and got, 60, 1)
        if not reply or reply[0] != 200: found.append(f"the export of {site} got {reply}"); continue
        owed = {(b["source"], b["from"]) for p in probes if p.site == site for b, status, _ in list(p.sent) if status == 200 and 1000 * first <= b["from"] < 1000 * last}
        if lost := owed - {(b["source"], b["from"]) for b in reply[1]}: found.append(f"{site} has lost {len(lost)} batches")
    answer = asking.ask(c, dice.choice(c.nodes), f"SELECT SUM(n) AS n FROM q WHERE window_time >= to_timestamp({first}) AND window_time < to_timestamp({last})", 60)
    if answer != (200, [{"n": sum(len(rows[w]) for w in range(first, last))}]): found.append(f"history gives {answer}")
    return found


def scenario(c):
    probes = [Probe(c, c.at[site], f"{site}{i}", lambda: [{"v": random.randrange(1000)}], site=site) for site in "ab" for i in range(3)]
    time.sleep(5)
    first = this_window()
    consoles = [Console(c, node, "q", first) for node in ("a-1", "b-2")]
    for event in (dice.sample(EVENTS, len(EVENTS)) * EPISODES)[:EPISODES]:
        time.sleep(10)
        since, site, (what, _, scope) = this_window(), dice.choice("ab"), event.partition("-")
        # When no machine stays up, only clocks that are right are promised to work.
        step = 0 if event == "reboot-all" else dice.choice(STEPS)
        stepped = c.at[site] if event in ("reboot-site", "cut-site") else dice.choice([c.at[site], c.nodes])
        nodes = {"one": [dice.choice(c.at[site])], "site": c.at[site], "all": c.nodes, "": []}[scope]
        for node in stepped: c.clock(node, step)
        time.sleep(dice.uniform(1, 12))
        if what == "cut": c.cut(nodes); time.sleep(12); c.heal()
        elif nodes:
            gently = dice.random() < .5
            for node in nodes * gently: kill(c.processes[node], signal.SIGTERM)
            c.kill(*nodes); time.sleep(3)
            if what == "wipe": c.wipe(*nodes)
            if what == "reboot": reboot(c, nodes)
            c.start(*nodes)
        is_ready = c.ready(*c.nodes, seconds=70)
        flows = all(console.flows(30) for console in consoles)
        time.sleep(5)
        for node in stepped: c.clock(node, 0)
        need(c.ready(*c.nodes), "nodes are not ready with right clocks")
        time.sleep(5)
        found = judge(c, probes, consoles, first, since) + ["no results while the clocks were wrong"] * (not flows)
        say(since, event, nodes, f"{step:+d} s at {len(stepped)} nodes; ready meanwhile: {bool(is_ready)};", found[:4] or "holds", layout.warnings(c))
        wrong.extend(found[:2])
    say(f"seed {SEED}: {sum(len(p.sent) for p in probes)} batches, {sum(len(k.windows) for k in consoles)} windows")
    conclude(wrong)


cluster = Cluster({"a": 3, "b": 3}, SQL, retention="1h")
layout.on_machines(cluster, *([node] for node in cluster.nodes))
for name in cluster.nodes: cluster.clock(name, 0)
cluster.run(scenario)
