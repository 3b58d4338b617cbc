#!/usr/bin/env python3
"""The three equal disks of a one-site cluster fill. `braid status` then advises `braid catalog retention`.

Right: that command takes effect while the disks are full.
Run from a checkout's root. It takes about a minute and a half, uses loopback ports 22950-22975, and mounts three small tmpfs
volumes in a mount namespace of its own (unshare).
"""
import base64, http.client, json, os, shutil, signal, subprocess, sys, tempfile, time

if len(sys.argv) == 1:
    with tempfile.TemporaryDirectory() as work:
        unshare = ["unshare", "--mount"] + (["--map-root-user"] if os.geteuid() else [])
        sys.exit(subprocess.call(unshare + [sys.executable, __file__, work]))

signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
work, braid = sys.argv[1], os.path.abspath("bin/braid")
ports = {f"ams-{k}": 22950 + k for k in (1, 2, 3)}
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


def send(node, start, end, note):
    rows = [{"ts": start, "note": note}] * 8
    return ask(node, "POST", "/v1/streams/events/batches", json.dumps({"source": "probe", "from": start, "until": end, "rows": rows}))


def now():
    return int(time.time() * 1000)


write("cluster.key", run("keygen"))
write("q.sql", "CREATE STREAM events (ts TIMESTAMP NOT NULL, note VARCHAR); CREATE QUERY counted AS SELECT COUNT(*) AS n FROM events;")
cluster = ("secret_file: cluster.key\nsql: [q.sql]\nsites:\n  - name: ams\n    region: europe\n    location: [52, 5]\n"
           "    streams: [events]\n    consoles: true\n    nodes:\n" + nodes("ams"))
write("cluster.yaml", cluster)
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
    start, answer, burst = now(), (200, ""), base64.b64encode(os.urandom(40000)).decode()
    while answer[0] != 503 or shutil.disk_usage(f"{work}/ams-1").free > 2 << 20:  # the log leaves a sixteenth free
        if time.time() > give_up + 180:
            print("the disks did not fill:", answer)
            sys.exit(2)
        time.sleep(0.25)
        end = now()
        answer, start = send("ams-1", start, end, base64.b64encode(os.urandom(40000)).decode()), end
    for node in trio: subprocess.run(f"cat /dev/zero > {work}/{node}/filler", shell=True)
    print("full:", *answer)
    for turn in range(20):  # the probe goes on with small batches, which take what room is left
        time.sleep(0.25)
        end = now()
        answer, start = send(trio[turn % 3], start, end, burst[:500]), end
    print(*sorted({line.strip() for line in run("status").splitlines() if "try:" in line and "retention" in line}), sep="\n")
    write("cluster.yaml", "retention: 10m\n" + cluster)
    for _ in range(3):
        change = subprocess.run([braid, "catalog", "retention", "--apply"], cwd=work, capture_output=True, text=True)
        if change.returncode == 0:
            break
    print(f"wanted exit 0 from braid catalog retention --apply; saw exit {change.returncode}: {(change.stdout + change.stderr).strip()}")
    sys.exit(0 if change.returncode == 0 else 1)
finally:
    for process in started:
        process.kill()
        process.wait()
