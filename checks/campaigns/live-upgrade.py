#!/usr/bin/env python3
"""live-upgrade.py HOME SEED [SITES] [rolling] [switch] [nodes] [placer] [command] [standby] [all] [frozen] [site] [edge] [split] [away] [disk] [changes] [expired]: the manual's upgrade, under load and faults.

HOME is what checks/upgrades/releases.py has installed. `rolling` takes a canary, goes node by node and back again, and `switch` goes all at once.
`nodes`, `placer`, `command` and `standby` are killed just as a node logs a step of the upgrade, or `all` nodes are, or the placer is `frozen`.
`site` is cut off throughout, with `edge` from the moment of the commit, and with `split` the cut goes through two trios.
With `away` a node is down throughout, and with `disk` one comes back empty afterwards. `changes` replaces queries meanwhile.
With `expired`, the tables' first input has left the logs, and a console that was cut off may miss windows that are past the retention.
No acknowledged row or change may be lost or late, every window must be right and come once, and every node must end on the release, after a restart too."""
from rig import *
from rig.asking import answer
from rig.drawn import *
from rig.judging import Recorder
from rig.wide import WideCluster
from rig.written import *

SEED, SITES = ([int(word) for word in sys.argv[2:] if word.isdigit()] + [3])[:2]
SAME, NEXT, has = "9.0.1", "9.1.0", sys.argv.__contains__
STEPS = ["is PREPARING", "is READY", "Handing over to", "takes over"]
draw, names = random.Random(SEED), ["ams", "nyc", "fra", "chi", "tyo"][:SITES]
first = {**WRITTEN, "waits": Query(draw), **{f"q{n}": Query(draw, [LEAVES]) for n in range(3)}}
c = WideCluster({site: 3 for site in names}, STREAM.replace("failover = '500 ms'", "retention = '1 d'") + VIEWS + "CREATE TABLE notes (k BIGINT, PRIMARY KEY (k));"
                + "".join("CREATE " + query.text(name) for name, query in first.items()), heap="320m", **({"retention": "90s"} if has("expired") else {}))
c.home = sys.argv[1]
OWN = c.braid("--version").stdout.split()[1]
record, down, notes, command, target = Recorder(c.form(), 3, replays=not has("expired")), set(), [], None, OWN
c.kill = lambda *nodes: [kill(c.processes.pop(node)) for node in nodes]  # The whole group, as a service manager does.
for name, query in first.items():
    record.adopt(name, query)


def write_note():
    if not record.is_over and c.call(random.choice(c.nodes), "/v1/tables/notes/rows", json.dumps([{"k": (k := now())}]), 5)[0] == 200:
        notes.append(k)


def restart_the_dead():
    for node, code in c.exited().items():
        if node not in down and node in c.processes:
            record.wrong.append(f"{node} ended by itself with {code}: {c.log(node)[-800:]}"), say(record.wrong[-1])
            time.sleep(2), c.start(node)


def crash(node, seconds, wipe=False):
    down.add(node), c.kill(node), time.sleep(seconds), wipe and c.wipe(node), c.start(node), down.discard(node)
    c.ready(node, seconds=30)


def newest_process(node):
    group = [stat.split() for path in glob.glob("/proc/[0-9]*/cmdline") if (stat := stat_of_node(path))]
    return max(((int(stat[21]), int(stat[0])) for stat in group if int(stat[4]) == c.processes[node].pid), default=(0, 0))[1]


def stat_of_node(path):
    try:
        return "\0--standby\0" in text_of(path) and text_of(path[:-len("cmdline")] + "stat")
    except OSError:
        return None


def await_step(words, over):
    """The first node that logs them from now on."""
    logs = {node: open(node + ".log", "rb") for node in c.nodes}
    for log in logs.values(): log.seek(0, 2)
    while not over.wait(0.003):
        for node, log in logs.items():
            if words.encode() in log.read():
                return node


def strike(steps, over):
    """Each step is met at most once, so that the upgrade ends."""
    for words in steps if (kinds := [kind for kind in ("nodes", "placer", "command", "standby", "all", "frozen") if has(kind)]) else []:
        placer = eventually(lambda: c.placer(draw.choice(c.nodes)), 20)
        if not (node := await_step(words, over)):
            return
        time.sleep(draw.choice([0, 0, 0.02, 0.1, 0.4]) + draw.uniform(0, 3) * (words == "cluster switches" and draw.random() < 0.6))
        kind = draw.choice(kinds)
        victim = placer if kind in ("placer", "frozen") else node if kind == "standby" else draw.choice([node, draw.choice(c.at[node[:3]])])
        say("FAULT", kind, victim, "as", node, "says", words)
        record.tally[f"{kind} at '{words}'"] += 1
        if kind == "command":
            kill(command)
        elif kind == "all":
            going = [node for node in c.nodes if node not in down]
            down.update(going), [os.killpg(c.processes[node].pid, signal.SIGKILL) for node in going]
            c.kill(*going), time.sleep(1), c.start(*going), down.difference_update(going)
        elif not victim or victim in down:
            pass
        elif kind == "frozen":
            os.killpg(group := c.processes[victim].pid, signal.SIGSTOP), time.sleep(20), os.killpg(group, signal.SIGCONT)
        elif kind == "standby":
            if pid := newest_process(victim):
                down.add(victim), os.kill(pid, signal.SIGKILL), time.sleep(4)
                if victim in c.exited(): crash(victim, 0)
                down.discard(victim)
        else:
            crash(victim, draw.choice([2, 2, 8]))


def releases():
    return {node["name"]: node.get("release") for node in c.api("nodes", at=c.at["ams"])[1]["nodes"]}


def upgrade(*words, steps=(), beside=lambda over: None):
    """As the manual says: if it fails, it is run again."""
    global command
    over, began = threading.Event(), time.time()
    threads = [spawn(strike, steps, over), spawn(beside, over)]
    for turn in range(8):
        open("command.log", "w").close()
        command = launch([c.home + "/bin/braid", "upgrade", *words, "--wait", "60"], "command.log", {"BRAID_JAVA_OPTS": TOOL})
        status, said = command.wait(), text_of("command.log")
        say("braid upgrade", *words, "exits", status, "\n    " + "\n    ".join(line[:250] for line in said.splitlines() if not line.startswith(("Checked and", "  query", "  The query")))[-2000:])
        if status == 0 or (cut or down) and "Out of reach" in said and ("Done" in said or "No node objects" in said) or cut and "No progress" in said:
            break
        time.sleep(2)
    else:
        record.wrong.append(f"braid upgrade {words} never succeeded: {said[-400:]}")
    if words != (NEXT,): over.set()
    threads[0].join(10), over.set(), [thread.join() for thread in threads]
    spans.append((" ".join(words), began, time.time()))


def expect(release, when):
    if not eventually(lambda: set(releases().values()) == {release} and c.ready(*c.nodes, seconds=5), 150, 2):
        record.wrong.append(f"{when}, the nodes run {releases()}: {c.problems()}"), say(record.wrong[-1])


def cut_off(over=None):
    if over is None or await_step("cluster switches", over):
        site = draw.choice(names[1:])
        cut.extend([*draw.sample(c.at[site], 2), draw.choice(c.at["ams"])] if has("split") else c.at[site]), c.cut(cut), say("FAULT cut", *cut)
        if has("expired"):
            record.has_expired = lambda node, window, nodes=set(cut): node in nodes and window < this_window() - 90


def change_queries():
    record.is_over or record.apply({draw.choice(["q0", "q1", "q2", f"new{len(record.versions)}"]): Query(draw, [LEAVES])})


cut, spans = [], []
probes = [spawn(record.probe, random.Random(f"{SEED}/{site}/{n}"), site, f"{site}-{n}", 4, 0) for site in names for n in range(2)]
in_background(write_note, 0.2), in_background(restart_the_dead, 0.5)
time.sleep(130 if has("expired") else 8)
if has("changes"): in_background(change_queries, 25)
if has("site"): cut_off(), time.sleep(8)
if has("away"): down.add(away := draw.choice(c.nodes)), c.kill(away), say("FAULT away", away), time.sleep(5)
if has("rolling"):
    upgrade(SAME, "--dry-run")
    upgrade(SAME, "--canary", next(node for node in c.nodes if node not in down), steps=draw.sample(STEPS, 1))
    upgrade(SAME, steps=STEPS + STEPS[2:])
    if not cut and not down: expect(SAME, "after going node by node")
    upgrade(target := OWN if not has("switch") else SAME, steps=STEPS + STEPS[2:])
if has("switch"):
    upgrade(target := NEXT, steps=[*draw.sample(STEPS[:2], not has("all") and not has("frozen")), draw.choice(["cluster switches", *STEPS[2:]])], beside=cut_off if has("edge") else lambda over: None)
    time.sleep(draw.choice([5, 50]) * bool(cut or down))
if cut or down:
    say("the faults end, and the first site's consoles are behind by", {name: this_window() - its[-1][0] for (name, node), its in record.seen.items() if node[:3] == "ams"})
    cut.clear(), c.heal(), c.start(*down), down.clear()
    if target != NEXT: c.ready(*c.nodes), upgrade(target)
expect(target, "in the end")
if has("disk"):
    need(eventually(lambda: c.api("ok-to-stop?nodes=ams-2")[1].get("ok"), 100, 1), "ams-2 may not stop")
    say("FAULT empty disk"), crash("ams-2", 1, wipe=True), target == NEXT or upgrade(target), expect(target, "after a new disk")
time.sleep(max(5, 50 + spans[-1][2] - time.time()) if target == NEXT else 5)  # Until the new plans have taken over.
crash(draw.choice(c.nodes), 1), expect(target, "after a restart")
record.is_over = True
for probe in probes: probe.join(60)
time.sleep(1)
if lost := set(notes) - {row["k"] for row in answer(c, "ams-1", "SELECT k FROM notes")}:
    record.wrong.append(f"{len(lost)} of {len(notes)} changes are lost")
sent = [(site, row["n"] or 0) for site, batch, _, _ in record.receipts.values() for row in batch["rows"]]
if (got := [[row["site"], row["n"], int(row["total"])] for row in answer(c, "ams-3", "SELECT site, count(*) AS n, sum(n) AS total FROM m GROUP BY 1 ORDER BY 1", 100)]) != (wanted := by_site(sent)):
    record.wrong.append(f"the raw rows are {got}, and the receipts {wanted}")
if late := [(batch["source"], receipt["late_windows"]) for _, batch, receipt, _ in record.receipts.values() if any(row["ts"] // 1000 in receipt["late_windows"] for row in batch["rows"])]:
    record.wrong.append(f"these were late: {late[:10]}")
events = [event for its in record.seen.values() for event in list(its)]
if flagged := [event for event in events if b"left_out_sites" in event[1] and event[0] > this_window() - 5 and b"reader" not in event[1] and not has("site") and not has("edge") or re.search(rb'"missing_sources": ?[1-9]', event[1])]:
    record.wrong.append(f"{len(flagged)} windows lack something, first {flagged[0][1][:200]}")
for words, began, ended in spans:
    say(words, f"took {ended - began:.0f} s, with", len({w for w, _, at in events if began - 2 < w < ended and at > 1000 * w + 3000}), "late windows")
say("at the end:", c.problems(), len(notes), "changes")
record.finish(probes)
