#!/usr/bin/env python3
"""one-disk.py young|fence|third|full|replace|heir. One disk at a time is lost or goes back, under load. No node may show ingest-history-lost
or -in-doubt, and each member's export and the windows must have every acknowledged row once.
`full` needs root (run it under `unshare --mount`). The control restarts on the same disks."""
from rig import *
MODE = sys.argv[1]
A = ["a-1", "a-2", "a-3"]
acked, alarms, stop = {}, set(), threading.Event()

def load(c, k):
    n = 0
    while not stop.is_set():
        n += 1
        v = k * 10**6 + n
        batch = {"source": f"x{k}", "rows": [{"ts": now(), "v": v}, {"ts": now() - 1, "v": -v}] if k else [{"v": v}]}
        if MODE == "full" and k: batch["rows"][0]["t"] = os.urandom(30000).hex()
        for turn in range(10**6):
            status, reply = c.post(A[(n + turn) % 3], batch, timeout=2, headers={} if k else {"Idempotency-Key": str(v)})
            if status not in (0, 429, 503): break
            if k and MODE not in ("upgrade", "mixed"): batch["rows"].reverse()
            time.sleep(.1)
        if status == 200: acked[v] = reply
        elif status != 421: say("refused", status, reply)
        if status == 200 and k and MODE in ("upgrade", "mixed"): c.post(A[(n + turn + 1) % 3], batch, timeout=2)
        time.sleep(.1)

def watch(c):
    while True:
        for n in list(c.processes):
            for w in c.warnings(n):
                if w in ("ingest-history-lost", "ingest-history-in-doubt") and (n, w) not in alarms:
                    alarms.add((n, w)); say("ALARM", n, w)
            s, r = c.call(n, f"/v1/streams/s/batches?from={c.first}&to={c.first}", timeout=1)
            if "in-doubt" in str(r) and (n, "export") not in alarms: alarms.add((n, "export")); say("ALARM", n, r)
        time.sleep(.5)

def copy(c, n):
    c.pause(n); shutil.copytree(c.data(n), f"{WORK}/{n}.copy"); c.resume(n)

def back(c, n, disk=None):
    say("restart", n, disk)
    if n in c.processes: c.kill(n)
    if disk and not CONTROL:
        shutil.rmtree(c.data(n))
        if disk == "old": shutil.copytree(f"{WORK}/{n}.copy", c.data(n))
    c.start(n)

def settle(c, *nodes):
    nodes = nodes or A
    ok = eventually(lambda: c.ready(*nodes, seconds=1) and not any(w.startswith("ingest-history") for n in nodes for w in c.warnings(n)), 45)
    say("settled" if ok else "NOT SETTLED", len(acked), {n: c.warnings(n) for n in nodes})
    if not ok: (bug if alarms else unclear)(f"{alarms} {[c.call(n, '/ready') for n in nodes]} {c.exited()}")
    time.sleep(2)

def replace(c, old, new):
    say(c.braid("nodes", "undrain", new).stdout)
    for _ in range(5):
        r = c.braid("nodes", "replace", old, "--with", new); say(r.returncode, r.stdout, r.stderr)
        if r.returncode == 0: A[A.index(old)] = new; return
        time.sleep(2)
    unclear("no replacement")

def test(c):
    if MODE == "full":
        os.mkdir(WORK + "/a-3"); subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "none", WORK + "/a-3"], check=True)
    c.form(); c.first = now() // 1000
    loads = [spawn(load, c, k) for k in range(3)]; spawn(watch, c)
    if MODE == "young":
        copy(c, "a-2"); c.kill("a-1"); c.kill("a-2"); back(c, "a-3", "empty"); back(c, "a-1"); back(c, "a-2"); settle(c)
        time.sleep(12); c.kill("a-1"); c.kill("a-3"); back(c, "a-2", "old"); back(c, "a-1"); back(c, "a-3"); settle(c)
        c.kill("a-2"); c.kill("a-3"); back(c, "a-1", "empty"); back(c, "a-2"); back(c, "a-3"); settle(c)
    if MODE == "fence":
        copy(c, "a-1"); time.sleep(22); c.kill("a-3"); time.sleep(16)
        back(c, "a-2", "empty"); settle(c, "a-1", "a-2"); time.sleep(4)
        back(c, "a-1", "old"); settle(c, "a-1", "a-2"); back(c, "a-3"); settle(c)
    if MODE == "full":
        time.sleep(5); copy(c, "a-2")
        subprocess.run(f"cat /dev/zero > {WORK}/a-3/fill", shell=True); eventually(lambda: "ingest-disk-full" in c.warnings("a-3"), 45); time.sleep(20); say(c.warnings("a-3"))
        back(c, "a-3"); back(c, "a-2", "old"); time.sleep(12); say({n: (c.warnings(n), c.call(n, "/ready")) for n in A})
        os.remove(WORK + "/a-3/fill")
        if c.exited(): say(c.exited()); back(c, "a-3")
        settle(c)
    if MODE == "replace":
        time.sleep(3); replace(c, "a-3", "a-4"); settle(c); time.sleep(15)
        replace(c, "a-4", "a-3"); back(c, "a-1"); settle(c)
        back(c, "a-2", "empty"); settle(c); replace(c, "a-1", "a-4"); back(c, "a-3"); settle(c)
    if MODE == "heir":
        for _ in range(1500): need(c.send(A, {"source": "b", "rows": [{"t": os.urandom(30000).hex()} for _ in range(3)]}, stream="ballast")[0] == 200, "no ballast")
        time.sleep(40); c.must("nodes/a-3/replace", {"with": "a-4"}); A[2] = "a-4"
        need(eventually(lambda: "Merged with" in c.log("a-4"), 20), "the heir did not merge")
        c.kill("a-2"); copied = sum(os.stat(f.path).st_blocks for f in os.scandir(c.data("a-4") + "/ingest/trio-a")) >> 11
        need(copied < 200, "the heir had its history already"); say(copied, "MiB at the heir")
        back(c, "a-2", "empty"); settle(c)
    if MODE == "third":
        c.kill("a-3"); time.sleep(15); back(c, "a-2", "empty"); settle(c, "a-1", "a-2")
        back(c, "a-3", "empty"); back(c, "a-1"); settle(c)
    stop.set()
    for t in loads: t.join(20)
    last = now() // 1000; time.sleep(3); wrong = []
    for n in A:
        got = eventually(lambda: (r := c.export(n, c.first - 1, last, timeout=10))[0] == 200 and r, 15)
        if not got: bug(f"no export at {n}: {c.export(n, c.first - 1, last)}")
        vs = [r["v"] for line in got[1] for r in line["rows"]]
        if set(acked) - set(vs) or len(vs) != len(set(vs)): wrong.append((n, sorted(set(acked) - set(vs))[:9], len(vs) - len(set(vs))))
    ws = c.windows_in_time(A[0], "q", c.first + 3, last, seconds=15)
    for w, e in ws.items():
        want = sum(r["ts"] // 1000 == w and w not in l.get("late_windows", []) for l in got[1] for r in l["rows"])
        row = e["rows"][0] if e["rows"] else [0]
        if want != (row["n"] if isinstance(row, dict) else row[0]): wrong.append((w, want, row))
    if wrong or alarms: bug(f"{wrong[:8]} {alarms}")
    (fine if last in ws else unclear)(f"{len(acked)} receipts, {len(ws)} windows")

test(Cluster({"a": 4 if MODE in ("replace", "heir") else 3}, TOTALS + "CREATE STREAM ballast (ts TIMESTAMP NOT NULL, t VARCHAR);" * (MODE == "heir"), jit=True, patience=6))
