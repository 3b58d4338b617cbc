#!/usr/bin/env python3
"""disks.py [SEED [STEPS [MINUTES]]]: an operator takes drawn steps, obeys only what the commands answer, and never forces one. Each disk that they
release is destroyed at once. Copying is slow, and nodes crash meanwhile. Tables, raw rows and kept results must then equal the receipts."""
import collections
from rig.asking import *

own_network()
SEED, STEPS, MINUTES = ([int(word) for word in sys.argv[1:]] + [1, 500, 240][len(sys.argv) - 1:])[:3]
draw = random.Random(SEED)
c = Cluster({"ams": dict(nodes=4, consoles=False), "hq": dict(nodes=2, streams=[])},
            """CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT, pad VARCHAR) WITH (retention = '1 d');
               CREATE QUERY kept WITH (retention = '30 d') AS SELECT v, pad FROM s;""", retention="1m").form()
c.must("sql", "CREATE TABLE notes (v BIGINT PRIMARY KEY);")
rows, notes, tally, numbers = [], [], collections.Counter(), iter(range(10, 10**6))
running = lambda: sorted(node for site in c.at for node in c.names(site))
members = lambda: c.api("trios", at=running())[1]["trios"][0]["members"]


def write(count):
    values = list(range(len(rows), len(rows) + count))
    batch, status = {"source": "once", "rows": [{"v": v, "pad": noise(4000)} for v in values]}, 421
    while status == 421:  # A seat has just moved.
        status, reply = c.send(members(), batch, 120, headers={"Idempotency-Key": str(values[0])})
    inserted = c.api("sql", f"INSERT INTO notes VALUES ({values[0]})", seconds=120, at=running())
    if status != 200 or inserted[0] != 200:
        bug(f"writes get {status} {reply} and {inserted}; {c.problems(running())}")
    rows.extend(values)
    notes.append(values[0])


def command(*words):
    return c.command(*words, "--at", draw.choice([node for node in running() if node not in words]), timeout=700).returncode == 0


def swap():
    node = draw.choice(running())
    if not eventually(lambda: c.api("ok-to-stop?nodes=" + node, at=running())[1].get("ok"), 4, 0.5):
        return False
    c.heal()
    if draw.random() < 0.5:
        narrow(c, node, 100)
    swap_disk(c, node)
    return True


def crash():
    node = draw.choice(running())
    c.kill(node)
    c.heal()
    time.sleep(draw.choice([1, 1, 15]))
    c.form(node)
    return True


def add():
    site = draw.choice(sorted(c.at))
    if len(c.names(site)) >= {"ams": 5, "hq": 2}[site]:
        return None
    c.add_node(site, node := f"{site}-{next(numbers)}")
    c.save()
    need(eventually(lambda: command("nodes", "add", node), 120), node + " was not added")
    c.form(node)
    return True


def remove():
    site = draw.choice(sorted(c.at))
    node = draw.choice(sorted(set(c.names(site)) - set(members())) or c.names(site))
    if len(c.names(site)) == 1:
        return None
    if not command("nodes", "remove", node):
        if c.api(f"nodes/{node}/undrain", "", at=[other for other in running() if other != node])[0] != 404:
            return False
    c.kill(node)
    c.wipe(node)
    c.site(site)["nodes"] = [each for each in c.site(site)["nodes"] if each["name"] != node]
    c.save()
    return True


def replace():
    spares = sorted(set(c.names("ams")) - set(members()))
    if not spares:
        return None
    old = draw.choice(members())
    done = command("nodes", "replace", old, "--with", draw.choice(spares))
    c.api(f"nodes/{old}/undrain", "", at=running())
    return done


def change_site(site, **settings):
    before = c.site(site)["consoles"]
    c.site("ams")["ingest"] = [members()]
    c.site(site).update(settings)
    c.save()
    if not (done := command("site", "add", site)):
        c.site(site)["consoles"] = before
    del c.site("ams")["ingest"]
    c.save()
    return done


def relist():
    return change_site("ams", ingest=[draw.sample(c.names("ams"), 3)])


def consoles():
    site = draw.choice(sorted(c.at))
    return change_site(site, consoles=not c.site(site)["consoles"])


def check():
    c.heal()
    if not any(c.site(site)["consoles"] for site in c.at):
        need(change_site("hq", consoles=True), "no site got consoles")
    node = next(c.names(site)[0] for site in c.at if c.site(site)["consoles"])
    for name, values in {"notes": notes, "s": rows, "kept": rows}.items():
        question, right = f"SELECT count(*) AS n, sum(v) AS total FROM {name}", (200, [{"n": len(values), "total": sum(values)}])
        time.sleep(1)
        if (found := ask(c, node, question, 240)) != right:
            bug(f"{name} gives {found}, and should give {right}; {c.problems(running())}")
    say("all is there after", sum(tally.values()), "steps:", dict(sorted(tally.items())))


for _ in range(10):
    write(200)
c.await_expiry("ams", "s", this_window())
end = time.time() + 60 * MINUTES
while sum(tally.values()) < STEPS and time.time() < end:
    step = draw.choices([swap, crash, add, remove, replace, relist, consoles], [12, 1, 3, 2, 1, 1, 2])[0]
    if (done := step()) is not None:
        tally[step.__name__ + ("" if done else " refused")] += 1
        write(1)
        if sum(tally.values()) % 25 == 0:
            check()
check()
need(tally["swap"] and tally["remove"], f"no disk was released: {tally}")
fine(f"nothing was lost in {sum(tally.values())} steps: {dict(sorted(tally.items()))}")
