"""trio.py SEED SECONDS: one trio and a spare, one lost disk at a time."""
import itertools, collections, traceback
from rig import *
SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2])
R, PATH = random.Random(SEED), "/v1/streams/measurements/batches"
ids = itertools.count(1); row = lambda: {"k": random.randrange(8), "x": next(ids)}
problems, acked, stop, seenw = [], [], [], {}
def scenario(c):
    trio = c.at["ams"][:3]; first = c.call("ams-1", "/v1/queries/plain")[1]["first_window"]
    def deliver(batch, headers, turn):
        done, out = threading.Event(), []
        def offer(n):
            s, r = c.call(n, PATH, batch, 4, headers=headers)
            if s not in (0, 429, 503, 421): out.append((s, r)); done.set()
        for t in itertools.count():
            spawn(offer, trio[turn % 3])
            if done.wait(.25 if t < 6 else .6): break
            turn += 1
        if out[0][0] != 200: problems.append(("refused", batch, out[0])); return turn, None
        return turn, out[0][1]
    def probe(name):
        until, turn, opens = now(), random.randrange(3), None; begin = until - 1
        while True:
            b = {"source": name, "from": begin, "until": until, "last": bool(stop), "rows": [{"ts": random.randrange(begin, until), **row()} for _ in range(2)]}
            turn, r = deliver(b, {"Braid-Failover-Ms": "500"}, turn)
            if r:
                acked.append((b, r)); opens = opens or r["open_from"]
                if any(w * 1000 >= opens for w in r["late_windows"]): problems.append(("late", name, r, time.strftime("%T")))
            if b["last"]: return
            time.sleep(.25); begin, until = until, min(now(), until + 20000)
    def oneoffs():
        old = []
        while not stop:
            time.sleep(.15)
            if old and random.random() < .4:
                b, h, r0 = random.choice(old); _, r = deliver(b, h, random.randrange(3))
                if r and (r["saved"], r["late_windows"]) != (r0["saved"], r0["late_windows"]): problems.append(("receipts differ", b, r0, r))
                continue
            back = random.choice([0, 3000, 60000])
            b = {"source": "hand", "rows": [{"ts": now() - back - random.randrange(-900, 2000), **row()} for _ in range(3)]}
            if random.random() < .3: b["rows"].append({"ts": now() - back - 4000, "k": "bad"})
            h = {"Idempotency-Key": f"k{next(ids)}"} if random.random() < .5 else {}
            _, r = deliver(b, h, random.randrange(3))
            if r: acked.append((b, r)); old.append((b, h, r))
    def mortals():
        while not stop:
            name, until = f"m{next(ids)}", now()
            for _ in range(random.randrange(3, 20)):
                time.sleep(.25); begin, until = until, min(now(), until + 20000)
                deliver({"source": name, "from": begin, "until": until, "rows": []}, {"Braid-Failover-Ms": "500"}, 0)
            time.sleep(8)
    for k in range(6): spawn(probe, f"p{k}")
    spawn(oneoffs); spawn(mortals); c.watch("ams-2", "plain", first); c.watch("ams-4", "plain", first)
    def warnings(n): return {l.split('"')[1] for l in str(c.call(n, "/metrics", timeout=3)[1]).splitlines() if l.startswith("braid_warning{") and float(l.split()[-1]) > 0}
    def watch():
        while True:
            for n in list(c.processes):
                for w in warnings(n):
                    if w in ("ingest-history-lost", "ingest-history-in-doubt") and time.time() - seenw.get((n, w), 0) > 10: seenw[n, w] = time.time(); say("WARNING", n, w)
            time.sleep(.5)
    spawn(watch)
    def settle(nodes):
        if not (c.ready(*nodes, seconds=50) and (time.sleep(1.5) or True) and eventually(lambda: not any(w.startswith("ingest-history") for n in nodes for w in warnings(n)), 30)):
            verdict(1, f"stuck: { {n: (warnings(n), c.call(n, '/ready'), c.processes[n].poll()) for n in nodes} }")
    def wipe(n): shutil.rmtree(n + "/data")
    def copy(n): shutil.rmtree(n + ".old", ignore_errors=True); c.pause(n); subprocess.run(["cp", "-a", n + "/data", n + ".old"]); c.resume(n)
    def back(n): wipe(n); os.rename(n + ".old", n + "/data")
    time.sleep(5); end, deck = time.time() + SECONDS, []
    count = 0
    while time.time() < end:
        deck = deck or R.sample(["behind+empty", "behind+empty+power", "fence+empty", "fence+old", "old+power", "empty+power", "replace", "replace+restart", "empty-twice"], 9)
        kind = deck.pop(); a, b, d = R.sample(trio, 3); say(kind, a, b, d); count += 1
        if kind.startswith("behind"):
            c.kill(b); time.sleep(R.choice([4, 8, 14])); c.kill(a); wipe(a)
            if "power" in kind: c.kill(d); c.start(d)
            c.start(a); c.start(b)
        if kind.startswith("fence"):
            copy(a); time.sleep(R.choice([1, 12])); c.kill(b); time.sleep(15); c.kill(a); (wipe if "empty" in kind else back)(a); c.start(a)
            if R.random() < .6: settle([a, d])
            c.start(b)
        if kind in ("old+power", "empty+power"):
            if "old" in kind: copy(a); time.sleep(14)
            for n in trio: c.kill(n)
            (wipe if "empty" in kind else back)(a)
            for n in trio: c.start(n)
        if kind == "empty-twice":
            for _ in range(2): c.kill(a); wipe(a); c.start(a); c.ready(a, seconds=40); c.kill(b); c.start(b)
        if kind.startswith("replace"):
            new = next(n for n in c.nodes if n not in trio)
            r = eventually(lambda: c.call(d, f"/v1/nodes/{a}/replace", {"with": new})[0] == 200, 10); say("  replaced", r)
            if r: trio[trio.index(a)] = new
            if "restart" in kind: c.kill(b); c.start(b)
        settle(c.nodes)
        if not c.flowing(40): say("BEHIND", c.behind()); c.command("why-stale", "plain")
    time.sleep(3); stop.append(1); time.sleep(5); last = now() // 1000 - 2
    for n in trio:
        s, text = c.call(n, f"{PATH}?from={first - 70}&to={last}")
        if s == 410: s, text = c.call(n, f"{PATH}?from={text['oldest_window']}&to={last}")
        if s != 200: problems.append(("export", n, s, text)); continue
        have, by = collections.Counter(), collections.Counter()
        for l in map(json.loads, text.splitlines()):
            if "error" in l: problems.append((n, l)); continue
            for r in l["rows"]:
                late = r["ts"] // 1000 in l["late_windows"]; have[r["x"], late] += 1
                if not late: by[r["ts"] // 1000] += r["x"]
        for b, r in acked:
            for x in b["rows"]:
                if "x" in x and first <= x["ts"] // 1000 <= last:
                    late = x["ts"] // 1000 in r["late_windows"]
                    if have[x["x"], late] != 1 or have[x["x"], not late]: problems.append(("export", n, x, r, have[x["x"], late], have[x["x"], not late]))
        for key, ws in c.seen.items():
            for i, w in enumerate(ws):
                if w["window"] != first + i or (w["window"] <= last and (w["rows"][0]["s"] or 0) != by[w["window"]]): problems.append(("window", key, w))
    say(len(acked), "receipts", [len(w) for w in c.seen.values()], "windows", count, "faults")
    verdict(int(bool(problems or seenw)), f"{len(problems)} {str(problems[:6])[:2000]} {seenw}")
c = Cluster({"ams": 4}, NUMBERS + "CREATE QUERY plain AS SELECT SUM(x) AS s FROM measurements;")
c.run(scenario)
