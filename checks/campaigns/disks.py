#!/usr/bin/env python3
"""disks.py [SEED [STEPS [MINUTES]]]: an operator takes drawn steps, obeys only what the commands answer, and forces nothing but a retired site's
removal. Each disk that they release is destroyed at once. Copying is slow, and nodes crash meanwhile. Tables, raw rows and kept results must then
equal the receipts."""
import hashlib
from rig.asking import *
from rig.upkeep import Operator

own_network()
SEED, STEPS, MINUTES = ([int(word) for word in sys.argv[1:]] + [1, 500, 240][len(sys.argv) - 1:])[:3]
MOST_NODES = {"ams": 5, "hq": 2}
draw = random.Random(SEED)
c = Cluster({"ams": dict(nodes=4, consoles=False), "hq": dict(nodes=2, streams=[])},
            """CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT, pad VARCHAR) WITH (retention = '1 d');
               CREATE QUERY kept WITH (retention = '30 d') AS SELECT v, pad FROM s WHERE pad IS NOT NULL;""", retention="1m").form()
c.must("sql", "CREATE TABLE notes (v BIGINT PRIMARY KEY);")
operator = Operator(c)
rows, notes, pads, tally = {"ams": []}, [], hashlib.md5(), collections.Counter()
members = lambda: [node for trio in operator.trios("ams") for node in trio]
spares = lambda site: sorted(set(c.names(site)) - set(members()))


def write(count):
    """The query takes only rows of ams, since a suspension may leave out another site's last ones."""
    values = list(range(len(rows["ams"]), len(rows["ams"]) + count))
    for site in rows:
        batch = {"source": f"once-{values[0]}", "site": site, "rows": [{"v": v, "pad": noise(4000) if site == "ams" else None} for v in values]}
        status, end = 421, time.time() + 10
        while status == 421 and time.time() < end:  # A seat has just moved.
            status, reply = c.send(operator.trios(site)[0], batch, 120, headers={"Idempotency-Key": str(values[0])})
        if status != 200:
            bug(f"{site} answers a batch with {status} {reply}; {c.problems(operator.running())}")
        rows[site] += values
        pads.update("".join(row["pad"] or "" for row in batch["rows"]).encode())
    if (inserted := operator.api("sql", f"INSERT INTO notes VALUES ({values[0]})"))[0] != 200:
        bug(f"an INSERT gets {inserted}; {c.problems(operator.running())}")
    notes.append(values[0])


def swap():
    node = draw.choice(operator.running())
    if not eventually(lambda: operator.api("ok-to-stop?nodes=" + node)[1].get("ok"), 4, 0.5):
        return False
    c.heal()
    if draw.random() < 0.5:
        narrow(c, node, 100)
    swap_disk(c, node)
    return True


def crash():
    node = draw.choice(operator.running())
    c.kill(node)
    c.heal()
    time.sleep(draw.choice([1, 1, 15]))
    c.form(node)
    return True


def add():
    site = draw.choice(sorted(MOST_NODES))
    return bool(operator.add_nodes(site, 1)) if len(c.names(site)) < MOST_NODES[site] else None


def remove():
    site = draw.choice(sorted(MOST_NODES))
    return operator.remove_node(site, draw.choice(spares(site) or c.names(site))) if len(c.names(site)) > 1 else None


def replace():
    if not (free := spares("ams")):
        return None
    old = draw.choice(members())
    done = operator.command("nodes", "replace", old, "--with", draw.choice(free))
    operator.api(f"nodes/{old}/undrain", "")
    return done


def list_trios(count):
    nodes = draw.sample(c.names("ams"), 3 * count)
    return operator.change_site("ams", ingest=[nodes[k::count] for k in range(count)])


def relist():
    return list_trios(len(operator.trios("ams"))) if len(c.names("ams")) >= len(members()) else None


def add_trio():
    if len(operator.trios("ams")) > 1:
        return None
    operator.add_nodes("ams", 6 - len(c.names("ams")))
    return list_trios(2)


def retire_trio():
    """Its nodes' disks go as soon as `site trios` no longer names them, and they are removed."""
    if len(trios := operator.trios("ams")) == 1:
        return None
    staying, going = draw.sample(trios, 2)
    if not operator.change_site("ams", ingest=[staying]):
        return False
    c.heal()
    for node in sorted(set(going) & set(c.names("ams")) - set(staying)):
        operator.await_("removing " + node, lambda: node not in operator.seated() and operator.remove_node("ams", node))
    return True


def consoles():
    site = draw.choice(operator.sites())
    return operator.set_consoles(site, not c.site(site)["consoles"])


def add_site():
    if len(rows) > 1:
        return None
    rows[operator.add_site(region="america", consoles=draw.random() < 0.5)] = []
    return True


def retire_site():
    if len(rows) == 1:
        return None
    site, _ = rows.popitem()
    c.heal()
    if set(operator.console_nodes()) <= set(c.names(site)):
        operator.await_("switching consoles on", lambda: operator.set_consoles("hq", True))
    operator.switch_off(site)
    operator.insist("site", "remove", site, "--force")
    return True


def check():
    c.heal()
    need(operator.console_nodes() or operator.set_consoles("hq", True), "no site got consoles")
    for name, values in {"notes": notes, "s": sum(rows.values(), []), "kept": rows["ams"]}.items():
        question = f"SELECT count(*) AS n, sum(v) AS total, md5(string_agg({'NULL' if name == 'notes' else 'pad'}, '' ORDER BY v)) AS pads FROM {name}"
        right = (200, [{"n": len(values), "total": sum(values), "pads": None if name == "notes" else pads.hexdigest()}])
        time.sleep(1)
        for node in operator.console_nodes():
            if (found := ask(c, node, question, 240)) != right:
                bug(f"at {node}, {name} gives {found}, and should give {right}; {c.problems(operator.running())}")
    say("all is there after", sum(tally.values()), "steps:", dict(sorted(tally.items())))


for _ in range(10):
    write(200)
c.await_expiry("ams", "s", this_window())
WEIGHTS = {swap: 24, crash: 2, add: 6, remove: 4, replace: 2, relist: 2, consoles: 4, add_trio: 2, retire_trio: 2, add_site: 1, retire_site: 2}
end = time.time() + 60 * MINUTES
while sum(tally.values()) < STEPS and time.time() < end:
    step = draw.choices(list(WEIGHTS), WEIGHTS.values())[0]
    if (done := step()) is not None:
        tally[step.__name__ + ("" if done else " refused")] += 1
        write(1)
        if sum(tally.values()) % 25 == 0:
            check()
check()
need(all(tally[step] for step in ("swap", "remove", "retire_trio", "retire_site")), f"some kind of disk was never released: {tally}")
fine(f"nothing was lost in {sum(tally.values())} steps: {dict(sorted(tally.items()))}")
