#!/usr/bin/env python3
"""moving-seats.py SEED SECONDS. Six machines at one site. Each round changes the layout, and one node fails within a second of that.
Saving, tables and results must go on during the fault. At the end, windows, the export and the table must match the receipts."""
from rig.layout import *

own_network()


class Moving(Cluster):
    def call(self, *words, **more):
        """Probes try the next node after a 421 too."""
        status, reply = super().call(*words, **more)
        return 503 if status == 421 else status, reply


draw, end = random.Random(int(sys.argv[1])), time.time() + int(sys.argv[2])
c = Moving({"a": dict(nodes=6, ingest=[["a-1", "a-2", "a-3"]])}, TOTALS, patience=6)
c.by_group = True
on_machines(c, *([node] for node in c.nodes))
c.form()
c.must("sql", "CREATE TABLE owners (k BIGINT, PRIMARY KEY (k));")
for _ in range(8):
    c.probe("a", 1, "s", lambda: {"v": random.randrange(1000)})
consoles = [Console(c, node, "q") for node in ("a-1", "a-6")]
need(consoles[0].flows(), "no windows")
first, inserted, wrong = this_window() + 2, [], []


def insert():
    key = now()
    if c.call(random.choice(c.nodes), "/v1/sql", f"INSERT INTO owners VALUES ({key})", 2)[0] == 200:
        inserted.append(key)


def ages():
    return {"receipt": now() - c.receipts[-1][1]["until"], "insert": now() - inserted[-1], "window": now() - 1000 * max(k.last() for k in consoles)}


def change(placer):
    """Returns the nodes that have a part in the change, or None if it is refused."""
    groups = [trio["members"] for name, trio in trios(c).items() if name != "_tables" and not trio.get("retired")]
    rest = [node for node in c.nodes if node not in groups[0]]
    old, new = draw.choice(groups[0]), draw.choice(rest)
    kind = "retire" if len(groups) > 1 else draw.choice(["replace"] * 4 + ["relist"] * 4 + ["add"])
    if kind == "replace":
        reply = c.api(f"nodes/{old}/replace", {"with": new}, at=placer)
    else:
        lists = {"retire": groups[:1], "add": [groups[0], rest], "relist": [[new if node == old else node for node in groups[0]]]}
        reply = c.api("sites", {**c.site("a"), "ingest": lists[kind]}, at=placer)
    say(kind, groups, old, new, "placer", placer, str(reply)[:160])
    return reply[0] == 200 and (rest if kind in ("add", "retire") else [*groups[0], new])


in_background(insert, 0.1)
time.sleep(15)
while time.time() < end:
    placer = need(eventually(c.placer), "no placer")
    if not (involved := change(placer)):
        time.sleep(2)
        continue
    victim, fault, delay = draw.choice([*involved, placer]), draw.choice(["kill", "restart", "wipe", "pause", "unplug"]), draw.random() ** 3
    time.sleep(delay)
    {"pause": c.pause, "unplug": lambda node: c.unplug([node])}.get(fault, c.kill)(victim)
    if fault == "wipe":
        c.wipe(victim)
    if fault in ("wipe", "restart"):
        c.start(victim)
    worst = collections.Counter()
    for _ in range(draw.choice([20, 80])):
        time.sleep(0.1)
        worst |= collections.Counter(ages())
    say("   ", fault, victim, f"after {delay:.2f} s; the greatest ages in ms:", dict(worst))
    if not eventually(lambda: max(ages().values()) < 3000, 20):
        wrong.append(f"stopped during the fault: {ages()}")
        say(wrong[-1], c.problems(), trios(c))
    if fault == "pause":
        c.resume(victim)
    if fault == "kill":
        c.start(victim)
    c.heal()
    if not (c.ready(*c.nodes, seconds=60) and all(may_stop(c, node, 40) for node in c.nodes)):
        wrong.append(f"did not settle: {c.exited()} {c.problems()} {trios(c)}")
        break
    for node in c.nodes:
        c.api(f"nodes/{node}/undrain", {}, seconds=5)

last = this_window() - 3
time.sleep(3)
keys, expected, sent = set(inserted), collections.Counter(), set()
for _, batch, status, reply in list(c.receipts):
    window = batch["rows"][0]["ts"] // 1000
    if first <= window <= last and (status != 200 or reply["late_windows"]):
        wrong.append(f"{time.strftime('%T', time.localtime(window))} {batch['source']} got {status} {reply}")
    if first <= window <= last and status == 200:
        expected[window] += batch["rows"][0]["v"] * (window not in reply["late_windows"])
        sent.add((batch["source"], batch["from"]))
for console in consoles:
    wrong += [f"window {w['window']} differs" for w in console.windows
              if first <= w["window"] <= last and sum(row["total"] or 0 for row in w["rows"]) != expected[w["window"]]]
status, lines = c.export(trios(c)["a"]["members"][0], first, last)
if status != 200 or sent - {(line.get("source"), line.get("from")) for line in lines}:
    wrong.append(f"the export got {status}, and lacks batches")
status, page = c.api("select", "SELECT k FROM owners", seconds=20)
if status != 200 or not all(str(key) in text for text in [str(page)] for key in keys):
    wrong.append(f"the table got {status}, and lacks keys")
say(len(sent), "batches,", last - first + 1, "windows,", len(keys), "keys")
conclude(wrong[:12])
