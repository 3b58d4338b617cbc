#!/usr/bin/env python3
"""A node-by-node upgrade under load and faults, with relaying agents and hedged one-offs. upgrade.py OLD_CHECKOUT"""
import itertools
import history, rig
from history import *
own_network()
OLD, NEW = sys.argv[1], rig.HOME
history.RETENTION = 0
rig.HOME = OLD
c = Cluster({"ams": (6, {"ingest": [["ams-1", "ams-2", "ams-3"], ["ams-4", "ams-5", "ams-6"]]}), "nyc": 3, "tyo": 3}, SQL)
release = dict.fromkeys(c.nodes, OLD)
def start(n):
    rig.HOME = release[n]; Cluster.start(c, n); rig.HOME = NEW
c.start = start
c.wide_area()
ids, sent, going, agents = itertools.count(100000), {}, [True], []
wide = [3]
def row(tag):
    i = next(ids); sent[i] = tag
    return {"target": f"10.0.{i % 12}.1", "rtt_us": i}
def agent(site, home, name):
    p = subprocess.Popen([home + "/bin/braid", "agent", "--format", "jsonl", "--stream", "measurements", "--source", "x-" + name, "--spool", "spool-" + name,
        "--to", ",".join(f"http://127.0.0.1:{c.ports[n]}" for n in c.at[site][:3])], stdin=subprocess.PIPE, stderr=open(f"agent-{name}.log", "a"), text=True,
        env={**os.environ, "BRAID_TOKEN": c.token, "BRAID_JAVA_OPTS": "-Xmx128m -XX:TieredStopAtLevel=1"})
    p.on = True; agents.append(p)
    def feed():
        while going[0] and p.on:
            for k in range(wide[0] if home == NEW else 3): p.stdin.write(json.dumps({"source": f"x-{name}-{k}", **row("agent-" + name)}) + "\n")
            p.stdin.flush(); time.sleep(.2)
        p.stdin.close()
    spawn(feed); return p
def oneoffs(site, keyed):
    while going[0]:
        rows = [row(f"oneoff-{keyed}") for _ in range(3)]; random.shuffle(rows)
        if not keyed:
            for r in rows: r["ts"] = now() - random.randrange(50)
        body, done = {"source": "x-once", "rows": rows}, threading.Event()
        def offer(n, body, done, key):
            s, r = c.call(n, "/v1/streams/measurements/batches", body, 8, headers={"Idempotency-Key": key} if keyed else {})
            if s == 200: done.set()
            elif s not in (0, 429, 503): bad("one-off", s, r)
        while not done.is_set():
            for n in random.sample(c.at[site], 3): spawn(offer, n, body, done, str(rows[0]["rtt_us"]))
            done.wait(3)
        time.sleep(.5)
def scenario(c):
  try:
    first = now() // 1000
    for site in c.at:
        for _ in range(2): c.probe(site, 8, make_row=lambda: {"target": f"10.0.{random.randrange(12)}.1", "rtt_us": random.randrange(1000, 90000) if random.random() < .9 else None})
        c.probe(site, 1, "route_changes", lambda: {"prefix": net(random.randrange(250)), "kind": "withdraw"})
        for query in QUERIES: c.watch(c.at[site][0], query, first)
    for site in ("ams", "nyc"):
        for keyed in (0, 1): spawn(oneoffs, site, keyed)
    old = agent("nyc", OLD, "n"); agent("ams", NEW, "a"); agent("tyo", OLD, "t")
    need(c.flowing(), "windows did not flow at first"); time.sleep(5); c.settled = now()
    order = [c.at[s][k] for k in range(6) for s in c.at if k < len(c.at[s])]
    order.reverse()
    for i, n in enumerate(order):
        if i % 2: c.kill(n)
        else: p = c.processes.pop(n); p.terminate(); p.wait()
        if i == 4: shutil.rmtree(n + "/data")
        release[n] = NEW; c.start(n); ok = c.ready([n], 40); say("upgraded", n, ok, "flowing", bool(c.flowing(15)))
        if i == 3: say("alter", c.call(n, "/v1/sql", "ALTER STREAM measurements ADD COLUMN z BIGINT;"))
        if i == 5:
            c.kill(order[3]); release[order[3]] = OLD; c.start(order[3]); say("rolled back", order[3], c.ready([order[3]], 30)); order.append(order[3])
        if i == 7:
            c.kill("nyc-1"); time.sleep(13); c.kill("nyc-2"); c.start("nyc-2"); time.sleep(4); c.start("nyc-1"); c.ready(c.nodes, 30)
        if i == 8:
            for m in c.at["ams"][:2]: c.pause(m)
            time.sleep(6)
            for m in c.at["ams"][:2]: c.pause(m, False)
        time.sleep(1)
    t = time.time(); say("all upgraded")
    c.cut(c.at["nyc"]); time.sleep(5); c.heal()
    c.pause("ams-1"); time.sleep(4); c.pause("ams-1", False)
    old.on = False; old.wait(); second = agent("nyc", NEW, "n"); time.sleep(4); wide[0] = 300
    for n in c.at["nyc"]: c.kill(n)
    time.sleep(2); second.send_signal(signal.SIGSTOP); time.sleep(1); second.send_signal(signal.SIGCONT); c.kill("ams-2"); shutil.rmtree("ams-2/data"); c.start("ams-2")
    for n in c.at["nyc"]: c.start(n)
    time.sleep(5); wide[0] = 3
    c.ready(c.nodes, 40); time.sleep(max(5, t + 42 - time.time()))
    going[0] = False
    say("agents exit", [p.wait() for p in agents], "flowing", c.flowing(30)); time.sleep(7)
    os.system("tail -n 3 agent-*.log; ls spool-*; grep -hE 'ERROR|Exception|alformed' *-?.log | cut -c1-220 | head -20")
    for n, p in c.processes.items():
        if p.poll() is not None: bad("crash", n, p.poll())
    got, late, extra = collections.Counter(), collections.Counter(), []
    for site in c.at:
        text = eventually(lambda: (r := c.call(c.at[site][1], f"/v1/streams/measurements/batches?from={first-2}&to={now()//1000-3}"))[0] == 200 and r[1], 20)
        for b in map(json.loads, text.splitlines()):
            if b["source"].startswith("x-"):
                extra.append((site, b, 200, b))
                for r in b["rows"]:
                    got[r["rtt_us"]] += 1
                    if r["ts"] // 1000 in b["late_windows"]: late[sent[r["rtt_us"]], "after" if r["ts"] > t * 1000 + 3000 else "before"] += 1
    say("rows", collections.Counter(sent.values()), "late", late)
    for i, tag in sent.items():
        if got[i] != 1: bad("once " + tag, i, got[i])
    class All: receipts = extra + c.receipts
    ref = history.reference; history.reference = lambda _: ref(All)
    call = c.call
    def filtered(node, path, *a, **k):
        s, r = call(node, path, *a, **k)
        return (s, "\n".join(l for l in r.splitlines() if '"x-' not in l[:20])) if s == 200 and "batches?from" in path else (s, r)
    c.call = filtered
    check(c, first)
    raise Verdict(1 if broken else 0, str(list(broken)))
  finally:
    for p in agents: p.kill()
c.run(scenario)
