#!/usr/bin/env python3
"""Three real nodes under load, through faults that the lab can't make. Records what clients send and get, and checks it.

usage: unshare --mount hardship.py OLD_CHECKOUT NEW_CHECKOUT NEW_DIRECTORY   (as root, with libfaketime installed)
"""
import collections, glob, http.client, json, os, random, resource, socket, subprocess, sys, threading, time

from rig import check, failures, free_port, kill, now, processes

OLD, NEW, WORK = map(os.path.abspath, sys.argv[1:4])
SEED = random.randrange(10**9)
NODES, SOURCES = range(3), 12
BATCHES, WINDOWS = "/v1/streams/m/batches", "/v1/queries/totals/windows"
receipts = []
seen = [[] for _ in NODES]
sending, watching = threading.Event(), threading.Event()
PEER = [free_port(socket.SOCK_DGRAM) for _ in NODES]
HTTP = [free_port(socket.SOCK_STREAM) for _ in NODES]


def braid(*arguments, home=NEW):
    return subprocess.run([home + "/bin/braid", *arguments], capture_output=True, text=True).stdout.strip()


def request(node, path, body=None, timeout=3, headers={}):
    connection = http.client.HTTPConnection("127.0.0.1", HTTP[node], timeout=timeout)
    connection.request("POST" if body else "GET", path, body, {"Authorization": "Bearer " + TOKEN, **headers})
    return connection.getresponse()


def call(node, path, body=None, timeout=3):
    try:
        reply = request(node, path, body, timeout)
        return reply.status, reply.read(), reply.getheader("Retry-After")
    except (OSError, http.client.HTTPException):
        return 0, b"", None


def eventually(condition, seconds=90):
    end = time.time() + seconds
    while time.time() < end:
        if result := condition():
            return result
        time.sleep(0.3)


def start(node, home=NEW, **environment):
    processes[node] = subprocess.Popen(
        [home + "/bin/braid", "node", "--cluster", "cluster.yaml", "--name", f"n{node}", "--data", f"d{node}/data"],
        env={**os.environ, "BRAID_JAVA_OPTS": "-Xmx384m -XX:ActiveProcessorCount=2", **environment},
        stdout=open(f"n{node}.log", "a"), stderr=subprocess.STDOUT)


def ready():
    return eventually(lambda: all(call(n, "/ready")[0] == 200 for n in NODES), 180)


def warns(node, code):
    return code.encode() in call(node, "/metrics")[1]


def save(batch, first_node):
    body = json.dumps(batch)
    for attempt in range(first_node, first_node + 3000):
        status, reply, _ = call(attempt % 3, BATCHES, body, 1)
        if status == 200:
            return receipts.append((batch, json.loads(reply)))
        if status not in (0, 429, 503):
            break
        time.sleep(0.05)
    check("a valid batch is saved", False, reply)


def probe(index):
    dice, until = random.Random(SEED + index), now()
    save({"source": f"p{index}", "from": until - 1, "until": until, "rows": []}, index)
    last, in_flight = False, []
    while not last:
        time.sleep(0.25)
        begin, until, last = until, now(), not sending.is_set()
        rows = [{"ts": dice.randrange(begin, until), "v": dice.randrange(10**9)} for _ in range(40)]
        batch = {"source": f"p{index}", "from": begin, "until": until, "rows": rows, "last": last}
        in_flight.append(spawn(save, batch, index))
    for thread in in_flight:
        thread.join()


def events(reply):
    for line in reply:
        if line.startswith(b"data:") and line.endswith(b"\n") and "window" in (data := json.loads(line[5:])):
            yield data


def console(node):
    while watching.is_set():
        try:
            resume = {"Last-Event-ID": str(seen[node][-1]["window"])} if seen[node] else {}
            for window in events(request(node, WINDOWS, headers=resume)):
                seen[node].append(window)
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.3)


def spawn(job, *arguments):
    thread = threading.Thread(target=job, args=arguments, daemon=True)
    thread.start()
    return thread


def flowing(when):
    goal = now() // 1000 + 2
    check("windows reach every console " + when, eventually(lambda: all(s and s[-1]["window"] >= goal for s in seen)))


def exported(node, until):
    """Whether the node's export has exactly the batches acknowledged before that window."""
    def export():
        status, body, _ = call(node, f"{BATCHES}?from={FIRST}&to={until}", timeout=30)
        return status == 200 and body
    def key(batch, late):
        return batch["source"], batch["from"], batch["until"], sorted((r["ts"], r["v"]) for r in batch["rows"]), late
    got = [key(b, b["late_windows"]) for b in map(json.loads, (eventually(export) or b"").splitlines())]
    wanted = [key(b, r["late_windows"]) for b, r in receipts if b["from"] < (until + 1) * 1000]
    check(f"n{node} exports every acknowledged batch once", sorted(got) == sorted(wanted), f"{len(got)} of {len(wanted)}")


def replayed(node, until):
    kept = [w for w in seen[node] if w["window"] <= until]
    again = [w for _, w in zip(kept, events(request(node, f"{WINDOWS}?from={kept[0]['window']}", timeout=30)))]
    same = [(w["window"], w["rows"]) for w in kept] == [(w["window"], w["rows"]) for w in again]
    check(f"n{node} replays what it had served", same, f"{len(kept)} windows")


def upgrade():
    braid("token", "--cluster", "cluster.yaml", "--role", "read", "--name", "gone", home=OLD)
    braid("revoke", "gone", home=OLD)
    time.sleep(20)
    flowing("on the old release")
    until = seen[0][-1]["window"] - 2
    for node in NODES:
        kill(node)
    for node in NODES:
        start(node)
    check("the old release's directories open", ready())
    flowing("after the upgrade")
    for node in NODES:
        exported(node, until)
        replayed(node, until)
    check("a revocation survives the upgrade", b"gone" in call(0, "/v1/revocations")[1])


def damage():
    dice = random.Random(SEED)
    kill(0)
    for path in filter(os.path.isfile, glob.glob("d0/data/*/**", recursive=True)):  # a damaged `owner` is refused
        with open(path, "r+b") as file:
            content = file.read().rstrip(b"\0")
            if len(content) > 20:
                file.truncate(len(content) - 7)
                for at in dice.sample(range(len(content) - 7), 3):
                    file.seek(at)
                    file.write(bytes([content[at] ^ 16]))
    start(0)
    check("a node starts with every file torn and damaged", ready())
    flowing("after the damage")
    exported(0, seen[0][-1]["window"] - 2)
    replayed(0, seen[0][-1]["window"] - 2)


def full_disk():
    subprocess.run("cat /dev/zero > d1/filler", shell=True, stderr=subprocess.DEVNULL)
    check("a full disk is reported", eventually(lambda: warns(1, "ingest-disk-full")))
    flowing("with a full disk")
    os.remove("d1/filler")
    check("a full disk recovers unaided", eventually(lambda: not warns(1, "ingest-disk-full")))
    flowing("after the full disk")


def wrong_clock():
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    for offset in ("+1h", "-1h"):
        kill(2)
        start(2, LD_PRELOAD=library, FAKETIME=offset, FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
        check(f"a clock at {offset} is reported", ready() and eventually(lambda: warns(2, "clock-not-followed")))
        flowing(f"with a clock at {offset}")
    kill(2)
    start(2)
    ready()


def crowd():
    """4,000 probes connect at once with a row each, then 40 send 3 MB each."""
    for count, rows in ((4000, 1), (40, 100_000)):
        at, sockets, statuses = now(), [], collections.Counter()
        content = [{"ts": at - 1, "v": 7}] * rows
        text = json.dumps(content)
        for index in range(count):
            head = {"source": f"c{rows}-{index}", "from": at - 1, "until": at, "last": True}
            body = json.dumps(head)[:-1] + ', "rows": ' + text + "}"
            connection = http.client.HTTPConnection("127.0.0.1", HTTP[0], timeout=30)
            try:
                connection.request("POST", BATCHES, body, {"Authorization": "Bearer " + TOKEN})
            except OSError:
                pass  # it may have been refused early
            sockets.append((connection, {**head, "rows": content}))
        again = []
        for connection, batch in sockets:
            try:
                reply = connection.getresponse()
                outcome = reply.status if reply.status == 200 or reply.getheader("Retry-After") else "bad"
            except (OSError, http.client.HTTPException):
                outcome = "no reply"
            statuses[outcome] += 1
            if outcome == 200:
                receipts.append((batch, json.loads(reply.read())))
            else:
                again.append(batch)
            connection.close()
        check(f"{count} probes at once are served, or told to retry", set(statuses) <= {200, 429, 503}, dict(statuses))
        for index, batch in enumerate(again):
            save(batch, index)
        flowing("after the crowd")


def garbage():
    with socket.socket(type=socket.SOCK_DGRAM) as s:
        for index in range(20_000):
            s.sendto(os.urandom(index % 1500), ("127.0.0.1", PEER[index % 3]))
    flowing("after garbage datagrams")
    check("they are counted", b"rejected_datagrams_total" in call(0, "/metrics")[1])


def judge(end):
    totals = collections.defaultdict(lambda: [0, 0])
    for batch, receipt in receipts:
        for row in batch["rows"]:
            if (window := row["ts"] // 1000) not in receipt["late_windows"]:
                totals[window][0] += 1
                totals[window][1] += row["v"]
    for node, windows in enumerate(seen):
        numbers = [w["window"] for w in windows]
        check(f"n{node}'s windows come once and in order", numbers == list(range(numbers[0], numbers[-1] + 1)), len(numbers))
        wrong = [w for w in windows if [[r["n"], r["total"] or 0] for r in w["rows"]] != [totals[w["window"]]]]
        check(f"n{node}'s windows equal the receipts", not wrong, wrong[:2])
        check(f"n{node} never exited by itself", processes[node].poll() is None)
        exported(node, end)
    late = sorted({w for b, r in receipts if b["source"][0] == "p" for w in r["late_windows"] if w * 1000 >= STEADY})
    check("a retrying source is never late", not late, [time.strftime("%T", time.gmtime(w)) for w in late])


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
os.mkdir(WORK)
os.chdir(WORK)
print("seed", SEED)
for n in NODES:
    os.mkdir(f"d{n}")
subprocess.run("mount -t tmpfs -o size=300m none d1", shell=True, check=True)
open("cluster.key", "w").write(braid("keygen", home=OLD) + "\n")
open("q.sql", "w").write("CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);"
                         "CREATE QUERY totals AS SELECT COUNT(*) AS n, SUM(v) AS total FROM m;")
site = {"name": "ams", "region": "europe", "streams": ["m"], "consoles": True,
        "nodes": [{"name": f"n{n}", "peer": f"127.0.0.1:{PEER[n]}", "http": f"127.0.0.1:{HTTP[n]}"} for n in NODES]}
json.dump({"secret_file": "cluster.key", "sql": ["q.sql"], "sites": [site]}, open("cluster.yaml", "w"))
TOKEN = braid("token", "--cluster", "cluster.yaml", "--role", "admin", home=OLD)
try:
    for n in NODES:
        start(n, OLD)
    check("the cluster forms", ready())
    FIRST, STEADY = now() // 1000 - 1, now() + 10_000
    sending.set()
    watching.set()
    probes = [spawn(probe, index) for index in range(SOURCES)]
    for n in NODES:
        spawn(console, n)
    for fault in (upgrade, damage, full_disk, wrong_clock, crowd, garbage):
        fault()
    sending.clear()
    for thread in probes:
        thread.join()
    flowing("at the end")
    judge(now() // 1000 - 1)
finally:
    for n in processes:
        kill(n)
    json.dump({"receipts": [({**b, "rows": len(b["rows"])}, r) for b, r in receipts], "windows": seen}, open("record.json", "w"))
print("BROKEN: " + "; ".join(failures) if failures else "All held.")
sys.exit(bool(failures))
