#!/usr/bin/env python3
"""drawn-scripts.py SEED MINUTES [SITES]: drawn scripts, drops and suspensions, while one node loses its UDP or its TCP, pauses or restarts.

No node may end, and no refused script may take effect. Consoles must agree, skip no window, get the rows of the receipts, and end up with the newest text."""
import itertools
from rig import *

own_network()
SEED, MINUTES, SITES = ([int(word) for word in sys.argv[1:]] + [1])[:3]
draw, ids, versions = random.Random(SEED), itertools.count(1), itertools.count(1)
latest = lambda rows: f"LATEST(TABLE {rows}, DESCRIPTOR(ts), DESCRIPTOR(k))"
hop = lambda size: f"HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL {size})"
FROM = {"plain": "m", "hop": hop("'10' SECOND"), "days": hop("'2' DAY"), "latest": latest("m"), "sums": latest("sums"), "view": "v",
        "latest of view": latest("v"), "keyed": "m WHERE k NOT IN (SELECT k FROM t)", "both": latest("sums") + " WHERE k NOT IN (SELECT k FROM t)",
        "one site": "m WHERE site = 'ams'", "huge": f"m WHERE source <> '{'x' * 60_000}'"}
SECONDS = {"plain": 1, "hop": 10, "keyed": 1, "huge": 1}
NAMES = ["a", "b", "c", "d"]
c = Cluster({"ams": 3, **({"nyc": 1} if SITES > 1 else {})}, """CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL) WITH (retention = '1 d');
CREATE VIEW sums AS SELECT THIS_SECOND() AS ts, k, COUNT(*) AS n FROM m GROUP BY k; CREATE VIEW v AS SELECT ts, k FROM m;""", places=PLACES, retention="4m")
c.by_group = True
c.form()
sources = [Probe(c, c.names(site), site, lambda: [{"k": next(ids)}], site=site) for site in c.at]
lives, standing, kinds, refused = collections.Counter(), {}, {}, set()
shown, newest, wrong, tally = {}, {}, [], collections.Counter()


def read(node, name):
    """Reads from the newest window, and goes on where it was unless the stream was ended or refused."""
    last = None
    while True:
        try:
            reply = c.request(node, f"/v1/queries/{name}/windows" + (f"?from={last['window'] + 1}" if last else ""))
            if reply.status in (404, 410):
                if last and last["rows"][0]["life"] == lives[name]: wrong.append((node, name, "refused after", last, reply.read()))
                last = None
            for kind, event in server_events(reply):
                if kind == "end": last = None
                if kind != "window": continue
                life = event["rows"][0]["life"]
                if last and event["window"] != last["window"] + 1: wrong.append((node, name, "gap", last, event))
                first = shown.setdefault((name, life, event["window"]), event)
                if first["rows"] != event["rows"]: wrong.append((node, name, "consoles differ", first, event))
                last = newest[node, name] = event
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.5)


def order(path, body, at, method=None):
    """The final status, and whether an earlier try may have taken effect."""
    for tries in range(300):
        status, reply = c.call(draw.choice(at), "/v1/" + path, body, 40, method)
        if status not in (0, 429, 503) and not (tries and "being" in str(reply)): break
        time.sleep(0.5)
    tally[status] += 1
    say("  ", path, status, f"after {tries} tries" * bool(tries), str(reply)[:250] * (status != 200))
    if status in (0, 500, 503): wrong.append((path, status, reply))
    return status, tries > 0


def script(at):
    version, statements, names = next(versions), [], draw.sample(NAMES, draw.choice([1, 1, 2, 3]))
    for name in names:
        kind = kinds[name, version] = draw.choice(list(FROM))
        options = [option for option, chance in [("retention = '1 d'", name == "a"), (f"allowed_lateness = '{draw.choice([2, 8])} s'", .2),
                                                 ("regional_feeds = 'always'", .15), ("leave_out_after = '5 s'", .15)] if draw.random() < chance]
        statements.append(f"CREATE OR REPLACE QUERY {name} " + f"WITH ({', '.join(options)}) " * bool(options)
                          + f"AS SELECT {version} AS version, {lives[name]} AS life, COUNT(*) AS n, SUM(k) AS s FROM {FROM[kind]}")
    if draw.random() < .3:
        statements.insert(draw.randrange(len(names) + 1), f"CREATE OR REPLACE VIEW v AS SELECT ts, k FROM m WHERE k > {draw.randrange(3)}")
    if "FROM t)" in str(statements):
        statements = ["CREATE TABLE t (k BIGINT PRIMARY KEY)", *statements, f"INSERT INTO t VALUES (-{version})"]
    elif draw.random() < .3:
        statements += ["DROP TABLE IF EXISTS t", "CREATE TABLE t (k BIGINT PRIMARY KEY)"][:draw.choice([1, 2])]
    past = draw.choice(["", "?from=-5", "?from=-40", "?from=-200"]) * all(name not in standing for name in names)
    say(" ", *[statement[:230] + ";" for statement in statements])
    status, in_doubt = order("sql" + past, ";".join(statements), at)
    if status == 200: standing.update(dict.fromkeys(names, version))
    elif not in_doubt: refused.add(version)


def drop(at):
    name = draw.choice(NAMES)
    lives[name] += 1
    if order("queries/" + name, None, at, "DELETE")[0] in (200, 404): standing.pop(name, None)


def suspend(at):
    order("sites/nyc/" + draw.choice(["suspend", "resume"]), "", at)


def fail(fault, node, lead, seconds):
    time.sleep(lead)
    if fault in ("udp", "udp and restart"): c.cut([node])
    if fault == "deaf": c.cut([other for other in c.nodes if other != node], [node], both=False)
    if fault == "tcp":
        c.nft("table ip cut { chain c { type filter hook output priority -400;\n"
              f"tcp dport {c.peers[node]} drop\nmeta skgid {c.ports[node]} tcp dport {c.peer_ports(c.nodes)} drop\n" + "}\n}\n")
    if fault == "pause": c.pause(node)
    if fault == "restart": c.kill(node)
    time.sleep(seconds)
    if fault == "udp and restart": c.kill(node); c.start(node); time.sleep(6)
    if fault == "pause": c.resume(node)
    if fault == "restart": c.start(node)
    c.heal()


def lagging(goal):
    return [(node, name, version, event) for node in c.nodes for name, version in standing.items()
            if not (event := newest.get((node, name))) or event["window"] < goal or event["rows"][0]["version"] < version]


for node, name in itertools.product(c.nodes, NAMES):
    spawn(read, node, name)
end = time.time() + 60 * MINUTES
while time.time() < end and not wrong:
    fault = draw.choice(["none", "udp", "deaf", "tcp", "pause", "restart", "udp and restart"])
    node = draw.choice(c.nodes + [c.placer() or "ams-1"])
    say("==", fault, node)
    tally[fault] += 1
    failing = spawn(fail, fault, node, draw.uniform(0, 2), draw.uniform(2, 12))
    while failing.is_alive():
        draw.choices([script, drop, suspend], [6, 1, SITES > 1])[0]([other for other in c.nodes if other != node])
        time.sleep(draw.choice([0, 0, .3, 1, 3]))
    goal = this_window() - 6
    if not eventually(lambda: not lagging(goal), 120): wrong.append(("stuck", lagging(goal)[:4]))
    wrong += [problem for problem in c.problems() if problem[0] in ("placer-fault", "query-stopped", "state-lost", "results-overran")]
    wrong += c.exited().items()
    c.ready(*c.nodes, seconds=30)

last = this_window() - 3
time.sleep(2)
rows = counted(sources)
for (name, _, window), event in list(shown.items()):
    row = event["rows"][0]
    if row["version"] in refused: wrong.append((name, "a refused script took effect", event))
    if window < last and not event.get("partial") and (seconds := SECONDS.get(kinds[name, row["version"]])):
        ks = [each["k"] for age in range(seconds) for each in rows[window - age] if each["source"] not in event.get("left_out_sites", [])]
        if (row["n"], row["s"] or 0) != (len(ks), sum(ks)): wrong.append((name, event, "for", len(ks), sum(ks)))
say(len(shown), "windows;", dict(tally))
if wrong: c.command("status")
conclude(wrong[:6])
