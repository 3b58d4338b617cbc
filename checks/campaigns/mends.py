#!/usr/bin/env python3
"""mends.py SEED ROUNDS: queries fail at some nodes while a console node has a fault, and are mended with another text, during it or after.

All consoles must get the same rows for every window, live and in a replay, and those must be right for the text that gave them."""
import itertools
from rig import *

own_network()
draw, ids = random.Random(int(sys.argv[1])), itertools.count(1)
functions("Frail", """public class Frail { @UserFunction public static long same(long x) {
    if (new java.io.File(System.getenv("FAILS_IF")).exists()) throw new StackOverflowError(); return x; } }""")
FROM = {"plain": "m", "hop": "HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND)",
        "days": "HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' DAY)", "tab": "LATEST(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(k))"}
COUNTS = {"plain": lambda age: age == 0, "hop": lambda age: 0 <= age < 10, "days": lambda age: age >= 0, "tab": lambda age: age > 0}
text = lambda name, version: f"CREATE OR REPLACE QUERY {name} AS SELECT same(COUNT(*)) AS n, SUM(k) AS s, {version} AS version FROM {FROM[name]};\n"


def is_stopped(name, nodes):
    status, reply = c.call(random.choice(nodes), "/v1/queries/" + name, timeout=3)
    return status == 200 and reply["state"] == "stopped"


def strike(fault, node):
    if fault == "pause": c.pause(node)
    if fault == "cut": c.cut([node])
    if fault == "mute": c.cut([node], both=False)
    if fault in ("kill", "empty"): c.kill(node); c.wipe(*[node] * (fault == "empty"))
    if fault == "all": c.stop(); c.start(*c.nodes)


def heal(fault, node):
    if fault == "pause": c.resume(node)
    if node not in c.processes: c.start(node)
    c.heal()


c = Cluster({"ams": 3, "fra": dict(nodes=2, streams=[])}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL); CREATE FUNCTION same AS 'Frail.same';\n" + "".join(text(name, 0) for name in FROM))
c.environment = {node: {"FAILS_IF": f"{WORK}/{node}.fails"} for node in c.nodes}
c.form()
first = this_window()
sources = [Probe(c, c.names("ams"), f"p{n}", lambda: [{"k": next(ids)}]) for n in range(3)]
consoles = [Console(c, node, name, first) for node in c.nodes for name in FROM]
need(all(x.flows() for x in consoles), "no windows")
wrong = []
for version in range(1, int(sys.argv[2]) + 1):
    fault, node, heals_first = draw.choice(["pause", "cut", "mute", "mute", "kill", "empty", "all"]), draw.choice(c.nodes), draw.random() < .4
    lead, then, others = draw.uniform(-1, 3), draw.choice(["", "", "all", "kill"]), [other for other in c.nodes if other != node]
    say("==", version, fault, node, "heals first" * heals_first, f"{lead:.1f}", then)
    threading.Timer(max(0, lead), lambda: [open(other + ".fails", "w").close() for other in others]).start()
    time.sleep(max(0, -lead)); strike(fault, node); time.sleep(5)
    say("   stopped:", eventually(lambda: all(is_stopped(name, others) for name in FROM), 25, 1))
    for other in others: os.remove(other + ".fails")
    if heals_first: heal(fault, node); time.sleep(3)
    mend = lambda name, seconds: (reply := c.api("queries", text(name, version), seconds=seconds, at=others))[0] == 200 or say("  ", name, reply)
    waiting = [name for name in FROM if not mend(name, 5)]
    time.sleep(draw.uniform(0, 6)); heal(fault, node)
    if fault != "empty": strike(then, others[0]); heal(then, others[0])
    wrong += [(version, name, "can't be mended") for name in waiting if not eventually(lambda: mend(name, 5), 90, 5)]
    goal = this_window()
    if not eventually(lambda: all(x.last() > goal for x in consoles), 120):
        wrong += [(version, x.query, x.node, "stays at", x.last(), x.end, x.refusal) for x in consoles if x.last() <= goal]
    if wrong or c.exited(): c.command("status"); break
    c.ready(*c.nodes); eventually(lambda: "ingest-history" not in str(c.problems())); time.sleep(3)

last, shown = this_window() - 4, {}
rows = counted(sources)
replays = [] if wrong else [(x.query, x.node, list(c.windows_in_time(x.node, x.query, first, last).values())) for x in consoles]
wrong += [(name, node, "the replay breaks off", windows[-1:]) for name, node, windows in replays if len(windows) <= last - first]
for name, node, windows in [(x.query, x.node, list(x.windows)) for x in consoles] + replays:
    if [w["window"] for w in windows] != list(range(first, first + len(windows))): wrong.append((name, node, "gap"))
    for w in [w for w in windows if w["window"] <= last]:
        ks = [row["k"] for own in rows if COUNTS[name](w["window"] - own) for row in rows[own]]
        if shown.setdefault((name, w["window"]), w["rows"]) != w["rows"]: wrong.append((name, node, "consoles differ", w, shown[name, w["window"]]))
        if [(row["n"], row["s"] or 0) for row in w["rows"]] != [(len(ks), sum(ks))]: wrong.append((name, node, w, "for", len(ks), sum(ks)))
say(len(shown), "windows, at", len(c.nodes), "nodes;", len(wrong), "wrong")
conclude(wrong[:6] or c.exited())
