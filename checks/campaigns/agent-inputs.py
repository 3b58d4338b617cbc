#!/usr/bin/env python3
"""agent-inputs.py kafka|pushed|pipe SEED [FAULTS]: a site's only source is an agent, whose input gets 50 numbered rows a second through drawn faults.
Each row must be saved once. It must count in a window, and no window may be empty, unless that window counts a missing source or the agent
had told the site not to wait. With RELEASE_0_7 naming a built checkout and --upgrade, the first agent is that release's, and is killed in mid-parcel.
--beside adds three sound probes, so that the site gives up on the agent where it would have waited."""
import glob, itertools, queue
from rig.far_topics import *
from rig.pushing import series, snappy, Listening

kind, draw = sys.argv[1], random.Random(int(sys.argv[2]))
turns = int(sys.argv[3]) if sys.argv[3:] and sys.argv[3].isdigit() else 8
COLUMNS = 'ts TIMESTAMP NOT NULL, "value" BIGINT' if kind == "pushed" else COLUMNS
NUMBER = "value" if kind == "pushed" else "v"
SQL = f"CREATE STREAM s ({COLUMNS}); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s WHERE source IN ('a', 'b');"
if kind == "kafka":
    topic = FarTopic(partitions=3, sql=SQL)
    c, site_link, producer = topic.cluster, topic.site_link, Producer(topic.kafka)
else:
    c = Cluster({"ams": 3}, SQL).form()
    site_link = Link([c.ports[node] for node in c.nodes])
began, runs, source, spool, listening = this_window(), itertools.count(), "a", 0, port()
token = c.braid("token", "--role", "ingest").stdout.strip()
made, shards, over, excused = [], [queue.Queue() for _ in range(3)], threading.Event(), []
console = Console(c, "ams-1", "q")
probes = [Probe(c, list(c.nodes), f"probe-{n}", lambda *_: [], "s") for n in range(3 * ("--beside" in sys.argv))]


def start(home=HOME):
    words = {"kafka": lambda: ["--format", "jsonl", "--brokers", topic.far_address, "--topic", "t", "--group", "g", "--from-beginning"],
             "pushed": lambda: ["--format", "prometheus", "--listen", f"127.0.0.1:{listening}"], "pipe": lambda: ["--format", "jsonl"]}[kind]()
    return launch([home + "/bin/braid", "agent", *words, "--stream", "s", "--columns", COLUMNS.replace('"', ""), "--to", ",".join(site_link.urls),
                   "--source", source, "--spool", f"spool-{spool}"], f"agent-{next(runs)}.log", {"BRAID_JAVA_OPTS": TOOL, "BRAID_TOKEN": token},
                  **({"stdin": subprocess.PIPE} if kind == "pipe" else {}))


def make():
    """A tenth of the rows are too old from the start."""
    own = random.Random(1)
    while not over.wait(0.02):
        made.append((now(), now() - (own.randrange(20_000, 60_000) if own.random() < 0.1 and kind != "pushed" else 0)))
        shards[len(made) % 3 if kind == "pushed" else 0].put(len(made) - 1)


def push(numbers):
    """As Prometheus does: one request at a time, again and again, with a backoff of up to 5 s."""
    target, backoff = Listening.__new__(Listening), 0.03
    target.token, target.url = token, f"http://127.0.0.1:{listening}/api/v1/write"
    body = snappy(b"".join(series({"__name__": "m", "n": str(n)}, made[n][1], n) for n in numbers))
    while target.post(body) != 204:
        time.sleep(backoff)
        backoff = min(5, 2 * backoff)


def deliver(shard):
    while True:
        numbers = [shard.get()]
        while kind == "pushed" and len(numbers) < 100 and not shard.empty():
            numbers.append(shard.get())
        row = {"ts": made[numbers[0]][1], "v": numbers[0]}
        if kind == "kafka":
            producer.send(row, numbers[0] % 3)
        elif kind == "pipe":
            agent.stdin.write(json.dumps(row, separators=(",", ":")).encode() + b"\n")
            agent.stdin.flush()
        else:
            push(numbers)
        if shard.empty():
            time.sleep(0.1 if kind == "pushed" else 0)


def cut(*links):
    for link in draw.sample(links, len(links)):
        link.cut()
    time.sleep(draw.choice([1, 3, 12, 25]))
    for link in links:
        link.heal()


def pause():
    agent.send_signal(signal.SIGSTOP)
    time.sleep(draw.choice([1, 3, 15]))
    agent.send_signal(signal.SIGCONT)


def kill_a_node():
    node = draw.choice(["ams-2", "ams-3"])
    c.kill(node)
    time.sleep(draw.uniform(1, 5))
    c.form(node)


def move():
    global source, spool
    source, spool = draw.choice("ab"), spool + 1


def crash():
    global agent
    is_cut = draw.random() < 0.5
    if is_cut:
        site_link.cut()
    time.sleep(draw.uniform(0, 2))
    kill(agent)
    if kind == "kafka" and draw.random() < 0.5:
        move()
    agent = start()
    time.sleep(draw.uniform(0, 8))
    site_link.heal()


def rival():
    global agent
    last, is_frozen = agent, draw.random() < 0.5
    if is_frozen:
        last.send_signal(signal.SIGSTOP)
    move()
    agent = start()
    need(eventually(lambda: glob.glob(f"spool-{spool}/*/checkpoint"), 90), "no take-over")
    time.sleep(draw.uniform(0, 6))
    last.send_signal(signal.SIGCONT)
    if not eventually(lambda: last.poll() is not None, 60):
        bug("a replaced agent runs on")


def stop():
    global agent
    kill(agent, signal.SIGTERM)
    agent = start()


def upgrade():
    global agent
    site_link.cut()
    time.sleep(draw.uniform(0.3, 2))
    kill(agent)
    site_link.heal()
    agent = start()


def is_live():
    goal = this_window() + 2
    return eventually(lambda: any(w["window"] >= goal and w["got"] < 1000 * w["window"] + 4000 and any(row["n"] for row in w["rows"]) for w in console.windows[-3:])
                      or agent.poll() is not None, 120) and agent.poll() is None


def suffer(name, fault, lets_go=False):
    since = this_window()
    fault()
    healed = time.time()
    if not is_live():
        bug(f"after {name}, the agent " + ("is not live again" if agent.poll() is None else f"exited with {agent.returncode}") + ": " + text_of(agent.log)[-500:])
    say(f"{name} from window {since - began}; live {time.time() - healed:.0f} s after it")
    if lets_go:
        excused.append(range(since - 1, this_window() + 1))


faults = [("a cut from the site", lambda: cut(site_link)), ("a pause", pause), ("a node's death", kill_a_node)]
if kind != "pipe":
    faults += [("a crash", crash), ("a stop", stop, True)]
if kind == "kafka":
    faults += [("a rival", rival), ("a cut from all", lambda: cut(site_link, topic.link)), ("a cut from the broker", lambda: cut(topic.link), True)]
upgrades = "--upgrade" in sys.argv
agent = start(os.environ["RELEASE_0_7"] if upgrades else HOME)
maker = spawn(make)
for shard in shards:
    spawn(lambda shard=shard: deliver(shard))
need(is_live(), "the agent did not start: " + text_of(agent.log))
if upgrades:
    suffer("an upgrade", upgrade)
first = this_window()
for _ in range(turns):
    time.sleep(draw.uniform(0, 3))
    suffer(*draw.choice(faults))
last = this_window()
over.set()
maker.join()


def exported():
    status, batches = c.export("ams-1", began - 70, this_window())
    return [(row[NUMBER], row["ts"] // 1000 in batch["late_windows"]) for batch in batches for row in batch["rows"]] if status == 200 else []


eventually(lambda: len(exported()) >= len(made), 60, 2)
need(console.flows(), "the windows have stopped")
saved = need(eventually(exported), "no export")
counts = collections.Counter(number for number, _ in saved)
if counts != collections.Counter(range(len(made))):
    bug(f"of {len(made)} rows, {len(set(range(len(made))) - set(counts))} are lost and {sum(n > 1 for n in counts.values())} doubled")
vouched = {w["window"]: w for w in console.windows if first <= w["window"] < last and not w["missing_sources"] and not any(w["window"] in each for each in excused)}
covered, is_given_up = collections.Counter(), False
for batch in need(eventually(lambda: c.export("ams-1", first, last)[1] if c.export("ams-1", first, last)[0] == 200 else None), "no export"):
    for window in range(batch["from"] // 1000, batch["until"] // 1000 + 1):
        if batch["source"] in ("a", "b") and window not in batch["late_windows"]:
            covered[window] += min(batch["until"], 1000 * window + 1000) - max(batch["from"], 1000 * window)
for w in console.windows if probes else []:
    # A site marks only the window in which it gives up on a source. The agent must not cover the next ones, unless its senders have yet to come back.
    if is_given_up and (covered[w["window"]] < 1000 or kind == "pushed"):
        vouched.pop(w["window"], None)
    is_given_up = w["missing_sources"] or (is_given_up and not any(row["n"] for row in w["rows"]))
empty = [window - began for window, w in vouched.items() if not any(row["n"] for row in w["rows"])]
late = sorted(made[n][0] // 1000 - began for n, is_late in saved if is_late and made[n][1] > made[n][0] - 5000 and made[n][0] // 1000 in vouched)
say(f"{len(made)} rows were saved once each, and {len(vouched)} of {last - first} windows were vouched for")
conclude((empty or late) and f"with no source missing, the windows {empty} are empty, and {len(late)} rows of the windows {sorted(set(late))} are late")
