#!/usr/bin/env python3
"""shipped-senders.py [SEED [EPISODES]]: the agent, probe.py and the Java client on WebSockets, of this release and of RELEASE_0_6, send to one trio
through one fault at a time, while the site is calm, has slow disks, is short of CPU, or is flooded. Needs root. FAULTS and MOODS narrow the draw.
With TRIOS=2 the site has two trios, and each sender is given only one of them. In a release that checks/upgrades/releases.py has installed,
FAULTS=upgrade goes node by node, and in the last episode all at once.
No row may be late, lost or doubled, and every window must equal the export. A late row is printed with its sender's own record."""
from rig import *

own_network()
SEED, EPISODES = int((sys.argv[1:] or [random.randrange(10**6)])[0]), int((sys.argv[2:] or [24])[0])
FAULTS = os.environ.get("FAULTS", "kill wipe pause blink unplug http udp mute deaf link disk lossy replies birth death").split()
MOODS = os.environ.get("MOODS", "calm disks cpu flood").split()
OLD, HERE = os.environ["RELEASE_0_6"], os.path.dirname(os.path.abspath(__file__)) + "/senders"
SQL = "CREATE STREAM bulk (ts TIMESTAMP NOT NULL, v BIGINT);\nCREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);\nCREATE QUERY q AS SELECT source, COUNT(*) AS n, SUM(v) AS total FROM m GROUP BY source ORDER BY source;\n"
JARS = HOME + "/build" * os.path.exists(HOME + "/pom.xml") + "/lib/*"
dice, senders, episodes, stalls, wrong = random.Random(SEED), {}, [], [], []


class Sender:
    """A process that is fed the numbers 1, 2, 3 and so on. It runs ahead of the nodes, so that a starved site doesn't starve it."""

    def __init__(self, c, kind, home, quiet_s=6):
        self.name, self.fed, self.died, self.ending = f"{kind}{'' if home == HOME else '06'}-{len(senders)}", 0, None, False
        nodes = dice.choice(c.site("a")["ingest"])
        self.sources = [f"{self.name}.{i}" for i in range(8)] if kind == "java" else [self.name]
        words = {"python": [sys.executable, HERE + "/recorded-probe.py", home + "/examples/probe.py", self.name, "m", *map(c.url, nodes)],
                 "agent": [home + "/bin/braid", "agent", "--format", "jsonl", "--stream", "m", "--columns", "ts TIMESTAMP NOT NULL, v BIGINT", "--to", c.urls(nodes),
                           "--source", self.name, "--spool", "spool-" + self.name],
                 "java": [os.environ["JAVA_HOME"] + "/bin/java", *TOOL.split(), "-cp", f"{WORK}:{JARS}", "Writers", self.name, "8", c.urls(nodes)]}[kind]
        self.process = launch(["nice", "-n", "-15", *words], self.name + ".log", {"BRAID_JAVA_OPTS": TOOL}, stdin=subprocess.PIPE, bufsize=0)
        senders[self.name] = self
        spawn(self.feed, quiet_s)

    def feed(self, quiet_s):
        time.sleep(quiet_s)
        while not self.ending and not self.died:
            try: self.process.stdin.write(b'{"v": %d}\n' % (self.fed + 1))
            except OSError: return
            self.fed += 1
            time.sleep(.1)
        self.process.stdin.close()

    def record(self, window):
        lines = [line.split(" ", 1) for line in text_of(self.name + ".log").splitlines()]
        return [f"{int(l[0]) - 1000 * (window + 1):+d} {l[1]}" for l in lines if l[0].isdigit() and -1200 < int(l[0]) - 1000 * (window + 1) < 3000]


def witness():
    while True:
        began = now(); time.sleep(.02)
        if now() - began > 200: stalls.append((began, now()))


def slow_syncs(nodes, millis):
    for node in nodes:
        open(node + ".sync.new", "w").write(str(millis)); os.rename(node + ".sync.new", node + ".sync")


def pin(c, cores):
    for process in c.processes.values():
        subprocess.run(["taskset", "-apc", ",".join(map(str, cores)), str(process.pid)], capture_output=True)


def strike(c, fault, node, seconds, episode):
    other = dice.choice([n for n in c.nodes if n != node])
    if fault in ("kill", "wipe"):
        c.kill(node); time.sleep(seconds)
        if fault == "wipe": c.wipe(node)
        return c.start(node)
    if fault == "upgrade":
        version = "9.1.0" if len(episodes) == EPISODES - 1 else c.braid("--version").stdout.split()[1] if len(episodes) % 2 else "9.0.1"
        return need(c.command("upgrade", version, timeout=300).returncode == 0, "the upgrade failed")
    if fault in ("pause", "blink"):
        c.pause(node); time.sleep(seconds if fault == "pause" else seconds / 10)
        return c.resume(node)
    if fault == "disk":
        slow_syncs([node], 4000); time.sleep(seconds)
        return slow_syncs([node], 0)
    if fault == "death":
        victim = episode["victim"]
        kill(victim.process); victim.died = now()
        return time.sleep(3)
    if fault == "birth":
        c.pause(node)
        episode["born"] = [Sender(c, kind, HOME, 0) for kind in ("python", "python", "python", "agent")]
        time.sleep(seconds + 6)
        return c.resume(node)
    drop = lambda rule: c.nft("table ip cut { chain c { type filter hook input priority -400;\n" + rule + " drop\n}\n}\n")
    if fault == "lossy": drop(f"th dport {{ {c.ports[node]}, {c.peers[node]} }} numgen random mod 100 < 40")
    elif fault == "replies": drop(f"tcp sport {c.ports[node]}")
    elif fault in ("unplug", "http", "udp"): c.unplug([node], http=fault != "udp", peers=fault != "http")
    elif fault == "mute": c.cut([node], both=False)
    elif fault == "deaf": c.cut([n for n in c.nodes if n != node], [node], both=False)
    else: c.cut([node], [other])
    time.sleep(seconds); c.heal()


def scenario(c):
    cores = sorted(os.sched_getaffinity(0))
    consoles = [Console(c, node, "q", this_window()) for node in c.nodes]
    first = this_window() - 1
    spawn(witness)
    for kind, home, count in (("python", HOME, 7), ("python", OLD, 3), ("agent", HOME, 2), ("agent", OLD, 1), ("java", HOME, 1)):
        for _ in range(count): Sender(c, kind, home); time.sleep(.5)
    time.sleep(20)
    deck = [(fault, mood) for mood in MOODS for fault in FAULTS] * EPISODES
    for fault, mood in dice.sample(deck[:max(EPISODES, len(MOODS) * len(FAULTS))], EPISODES):
        episode = {"fault": fault, "mood": mood, "node": dice.choice(c.nodes), "seconds": round(dice.uniform(1, 7), 1), "from": now()}
        if fault == "death":
            episode["victim"] = Sender(c, dice.choice(["python", "agent"]), HOME); time.sleep(9)
        burners = [launch(["taskset", "-c", str(cores[0]), "sh", "-c", "while :; do :; done"], "burner.log") for _ in range(12 * (mood == "cpu"))]
        burners += [launch([sys.executable, HERE + "/flood.py", str(c.ports[node])], "flood.log") for node in c.nodes * (mood == "flood")]
        if mood in ("cpu", "flood"): pin(c, cores[:1])
        if mood == "disks": episode["sync"] = dice.choice([150, 300, 600]); slow_syncs(c.nodes, episode["sync"])
        time.sleep(dice.uniform(2, 4))
        episode["at"] = now()
        strike(c, fault, episode["node"], episode["seconds"], episode)
        episode["healed"] = now()
        time.sleep(2)
        for burner in burners: kill(burner)
        for sender in episode.pop("born", []): sender.ending = True
        pin(c, cores); slow_syncs(c.nodes, 0)
        need(c.ready(*c.nodes) and all(console.flows(90) for console in consoles), f"no recovery from {episode}")
        need(eventually(lambda: "ingest-history-incomplete" not in c.warnings(episode["node"])), "the history stays incomplete")
        time.sleep(2)
        episode["to"] = now(); episodes.append(episode)
        delays = [min(e["got"] for k in consoles for e in k.windows if e["window"] == w) - 1000 * (w + 1) for w in range(episode["at"] // 1000 - 1, this_window() - 2)]
        missing = sum(e["missing_sources"] for e in consoles[0].windows if e["window"] >= episode["from"] // 1000)
        say(fault, mood, episode.get("sync", ""), episode["victim"].name if fault == "death" else episode["node"], episode["seconds"], "at", episode["at"], "missing", missing, "delays", delays[:14])
    for sender in senders.values(): sender.ending = True
    for sender in senders.values(): sender.process.wait(60)
    last = this_window() + 1
    need(all(console.flows() for console in consoles), "the last windows did not come")
    status, lines = c.export(c.nodes[0], first, last - 1, "m", 120)
    need(status == 200, f"the export got {status} {lines}")
    judge(lines, consoles, last - 1)


def judge(lines, consoles, last):
    values, counted, late = collections.defaultdict(list), collections.defaultdict(lambda: collections.defaultdict(list)), collections.defaultdict(set)
    for line in lines:
        for row in line["rows"]:
            values[line["source"]].append(row["v"])
            if row["ts"] // 1000 in line["late_windows"]: late[row["ts"] // 1000].add(line["source"])
            else: counted[row["ts"] // 1000][line["source"]].append(row["v"])
    for sender in senders.values():
        for source in sender.sources:
            got = sorted(values[source])
            if got != list(range(1, (len(got) if sender.died else sender.fed) + 1)): wrong.append(f"{source} was fed {sender.fed} rows, and the export has {len(got)}")
    for console in consoles:
        numbers = [event["window"] for event in console.windows]
        if numbers != list(range(numbers[0], numbers[-1] + 1)): wrong.append(f"windows out of order at {console.node}")
        for event in console.windows:
            expected = [{"source": source, "n": len(v), "total": sum(v)} for source, v in sorted(counted[event["window"]].items())]
            if event["window"] <= last and event["rows"] != expected: wrong.append(f"window {event['window']} is wrong at {console.node}")
    for window, sources in sorted(late.items()):
        end = 1000 * (window + 1)
        episode = next((e for e in episodes if e["from"] <= end <= e["to"]), {})
        say("LATE", window, sorted(sources), {k: v - end if k in ("at", "healed", "from", "to") else v for k, v in episode.items()},
            "stalls", [(a - end, b - end) for a, b in stalls if abs(a - end) < 3000])
        if window - 1 not in late: print("    " + "\n    ".join(senders[min(sources).split(".")[0]].record(window)[:60]))
        wrong.append(f"late rows in {window}")
    say(f"seed {SEED}: {len(episodes)} episodes, {len(lines)} batches, {sum(map(len, values.values()))} rows, {sum(len(k.windows) for k in consoles)} windows, {len(stalls)} stalls of this script")
    conclude(wrong[:20])


subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", "slow-sync.so", HERE + "/slow-sync.c"], check=True)
subprocess.run([os.environ["JAVA_HOME"] + "/bin/javac", "-proc:none", "-nowarn", "-cp", JARS, "-d", ".", HERE + "/Writers.java"], check=True)
trios = [[f"a-{3 * trio + k}" for k in (1, 2, 3)] for trio in range(int(os.environ.get("TRIOS", 1)))]
cluster = Cluster({"a": {"nodes": 3 * len(trios), "ingest": trios}}, SQL)
cluster.by_group = True
cluster.environment = {node: {"LD_PRELOAD": WORK + "/slow-sync.so", "SLOW_SYNC": f"{WORK}/{node}.sync"} for node in cluster.nodes}
cluster.run(scenario)
