#!/usr/bin/env python3
"""A burst from three agents fills the three disks of a trio, whose site keeps data for 60 s. The consoles, at another site, read every sealed window.

Right: the segments go 5 minutes after their retention time (docs/internals/ingest.md), and the site takes batches again with no operator.
Run from a checkout's root. It takes 8 minutes, uses loopback ports 22900-22931, and mounts three small tmpfs volumes in a
mount namespace of its own (unshare).
"""
import base64, http.client, json, os, shutil, signal, subprocess, sys, tempfile, time

if "--control" in sys.argv:
    print("this script has no control")
    sys.exit(0)
if len(sys.argv) == 1:
    with tempfile.TemporaryDirectory() as work:
        unshare = ["unshare", "--mount"] + (["--map-root-user"] if os.geteuid() else [])
        sys.exit(subprocess.call(unshare + [sys.executable, __file__, work]))

signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
work, braid = sys.argv[1], os.path.abspath("bin/braid")
ports = {f"{site}-{k}": 22900 + 3 * i + k for i, site in enumerate(("ams", "nyc")) for k in (1, 2, 3)}
trio = ["ams-1", "ams-2", "ams-3"]


def run(*words):
    return subprocess.run([braid, *words], cwd=work, capture_output=True, text=True).stdout


def write(name, text):
    with open(os.open(f"{work}/{name}", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
        file.write(text)


def nodes(site):
    return "".join(f'      - {{name: {n}, peer: "127.0.0.1:{p + 20}", http: "127.0.0.1:{p}"}}\n' for n, p in ports.items() if site in n)


def ask(node, method, path, body=None):
    link = http.client.HTTPConnection("127.0.0.1", ports[node], timeout=4)
    try:
        link.request(method, path, body, {"Authorization": "Bearer " + token})
        reply = link.getresponse()
        return reply.status, reply.read().decode().strip()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        link.close()


def feed(note):
    for agent in agents:
        agent.stdin.write(json.dumps({"note": note}) + "\n")
        agent.stdin.flush()


def free():
    return [shutil.disk_usage(f"{work}/{node}").free >> 10 for node in trio]


write("cluster.key", run("keygen"))
write("q.sql", "CREATE STREAM events (ts TIMESTAMP NOT NULL, note VARCHAR); CREATE QUERY counted AS SELECT COUNT(*) AS n FROM events;")
write("cluster.yaml", "secret_file: cluster.key\nsql: [q.sql]\nretention: 60s\nsites:\n"
      "  - name: ams\n    region: europe\n    location: [52, 5]\n    streams: [events]\n    nodes:\n" + nodes("ams") +
      "  - name: nyc\n    region: america\n    location: [41, -74]\n    consoles: true\n    nodes:\n" + nodes("nyc"))
token = run("token", "--role", "admin").strip()
for node in trio:
    os.mkdir(f"{work}/{node}")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24m", "tmpfs", f"{work}/{node}"], check=True)
started = [subprocess.Popen([braid, "node", "--cluster", "cluster.yaml", "--name", node, "--data", node], cwd=work,
                            env=dict(os.environ, BRAID_JAVA_OPTS="-Xmx384m"), stderr=open(f"{work}/{node}.log", "w")) for node in ports]
try:
    give_up = time.time() + 180
    while any(ask(node, "GET", "/ready")[0] != 200 for node in ports):
        if time.time() > give_up:
            print("the cluster did not start")
            sys.exit(2)
        time.sleep(0.5)
    agents = [subprocess.Popen([braid, "agent", "--format", "jsonl", "--stream", "events", "--columns", "ts TIMESTAMP NOT NULL, note VARCHAR",
                                "--source", f"probe-{k}", "--spool", f"{work}/spool", "--to", ",".join(f"http://127.0.0.1:{ports[n]}" for n in trio)],
                               env=dict(os.environ, BRAID_TOKEN=token, BRAID_JAVA_OPTS="-Xmx128m"), text=True, stdin=subprocess.PIPE,
                               stderr=open(f"{work}/probe-{k}.log", "w")) for k in range(3)]
    started += agents
    burst = base64.b64encode(os.urandom(15000)).decode()
    def site_is_full():
        return sum(any("ingest-disk-full" in line and float(line.split()[-1]) > 0
                       for line in ask(node, "GET", "/metrics")[1].splitlines()) for node in trio) >= 2

    while not site_is_full():
        if time.time() > give_up + 180:
            print("the disks did not fill")
            sys.exit(2)
        for _ in range(5):
            time.sleep(0.1)
            feed(burst)
    for _ in range(20):
        time.sleep(0.1)
        feed(burst)
    full = time.time()
    while time.time() < full + 450 and min(free()) < 8192:  # 60 s of retention, 5 minutes, and 90 s to spare
        time.sleep(1)
        feed("small")
    waited = time.time() - full
    time.sleep(10)
    rows = [{"note": "is there room?"}]
    status, reply = ask("ams-1", "POST", "/v1/streams/events/batches", json.dumps({"source": "by-hand", "rows": rows}))
    lines = sum(1 for _ in open(f"{work}/ams-1.log"))
    print(open(f"{work}/probe-0.log").read().splitlines()[-1])
    print(f"wanted room and receipts again within 450 s; after {waited:.0f} s saw {status} {reply}, {free()} KiB free, "
          f"and {lines} lines in one node's log")
    sys.exit(0 if status == 200 and min(free()) >= 8192 else 1)
finally:
    for process in started:
        process.kill()
        process.wait()
