#!/usr/bin/env python3
"""Faults and catalog changes at the same time, and a checker that shares no code with Braid.
    changes.py ROUNDS [RETENTION]      SEED, SITES and FAULTS may be set; exits 1 if the record breaks a promise"""
import collections, functools
from rig import *

HOP = "HOP(TABLE %s, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '8' SECOND)"
BODY = {
    "plain": "SELECT {v} AS v, COUNT(*) AS n, SUM(x) AS s FROM measurements",
    "hop": "WITH g AS (SELECT k, SUM(x) AS x FROM " + HOP % "measurements" + " GROUP BY k) SELECT {v} AS v, COUNT(*) AS n, SUM(x) AS s FROM g",
    "reg": "WITH g AS (SELECT region, k, SUM(x) AS x FROM " + HOP % "measurements" + " GROUP BY region, k) SELECT {v} AS v, COUNT(*) AS n, SUM(x) AS s FROM g",
    "tab": "SELECT {v} AS v, COUNT(*) AS n, SUM(x) AS s FROM LATEST(TABLE measurements, DESCRIPTOR(ts), DESCRIPTOR(k))",
    "ckpt": "WITH r AS (SELECT THIS_SECOND() AS ts, k, SUM(x) AS x FROM measurements GROUP BY k) SELECT {v} AS v, COUNT(*) AS n, SUM(x) AS s FROM LATEST(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(k))",
    "rckpt": "WITH r AS (SELECT THIS_SECOND() AS ts, region, k, SUM(x) AS x FROM measurements GROUP BY region, k) SELECT {v} AS v, COUNT(*) AS n, SUM(x) AS s FROM LATEST(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(region, k))",
}
OPTIONS = {"a": "", "l": "WITH (leave_out_after = '5 s')", "f": "WITH (regional_feeds = 'always')"}
QUERIES = "plain_a plain_l hop_a hop_f reg_l reg_a tab_l tab_f ckpt_a ckpt_l rckpt_a".split()
text = lambda q, v: f"CREATE OR REPLACE QUERY {q} {OPTIONS[q[-1]]} AS {BODY[q[:-2]].format(v=v)};\n"
broken, told, texts = collections.defaultdict(list), set(), collections.defaultdict(dict)
bad = lambda promise, *what: broken[promise].append(what)


def probe(c, site, source, seconds=1e6):
    until, turn, end = now() - 1, 0, time.time() + seconds
    c.covered[source] = until
    while time.time() < end:
        begin, until = until, min(max(now(), until + 1), until + 20_000)
        rows = [{"ts": t, "k": k, "x": (t * 31 + k) % 1000} for _ in range(2) for t, k in [(random.randrange(begin, until), int(random.expovariate(1 / 600)))]]
        batch, answered = {"source": source, "from": begin, "until": until, "rows": rows}, threading.Event()
        def offer(node, batch, answered):
            status, reply = c.call(node, "/v1/streams/measurements/batches?site=" + site, batch, 4, headers={"Braid-Failover-Ms": "1000"})
            if status not in (0, 429, 503) and not answered.is_set():
                answered.set(); c.receipts.append((site, batch, status, reply))
        while True:
            spawn(offer, c.trio[site][turn % 3], batch, answered)
            if answered.wait(0.3): break
            turn += 1
        c.covered[source] = until
        time.sleep(0.2)
    c.deaths.append((site, until // 1000)); del c.covered[source]


def mortals(c):
    """Probes that die with no word, one at a time."""
    for k in range(10**6): probe(c, random.choice(list(c.at)), f"mortal-{k}", random.uniform(5, 9))


def check(c):
    last, rows = min(c.covered.values()) // 1000 - 1, collections.defaultdict(list)
    for site, batch, status, reply in list(c.receipts):
        if status != 200: bad("S12", site, status, reply); continue
        if reply["late_windows"] and batch["from"] > c.settled and "mortal" not in batch["source"]: bad("S13", batch["source"], batch["from"], reply)
        for r in batch["rows"]:
            if r["ts"] // 1000 not in reply["late_windows"]: rows[r["ts"] // 1000].append((r["ts"], site, r["k"], r["x"]))

    @functools.cache
    def answer(kind, w, sites, since, born):
        at = lambda x: [r for r in rows.get(x, ()) if r[1] in sites]
        key = lambda r: (PLACES[r[1]][0], r[2]) if kind in ("reg", "rckpt") else r[2]
        table = collections.Counter()
        if kind == "plain": table = dict(enumerate(r[3] for r in at(w)))
        elif kind in ("hop", "reg"):
            for x in range(max(since, w - 7), w + 1):
                for r in at(x): table[key(r)] += r[3]
        else:
            table = dict(before(kind, w // 30 * 30, sites, born)) if w // 30 * 30 > born and w % 30 else {}
            for x in range(w // 30 * 30 if table else born, w):
                new = collections.Counter()
                for r in sorted(at(x)): new[key(r)] = r[3] + (new[key(r)] if kind != "tab" else 0)
                table.update(new)
        return table if since is None else (len(table), sum(table.values()) if table else None)

    before = lambda kind, w, sites, born: answer(kind, w, sites, None, born)
    shown, total = {}, 0
    for (node, name), windows in list(c.seen.items()):
        windows = list(windows); q, _, region = name.partition(".")
        for a, b in zip(windows, windows[1:]):
            if b["window"] != a["window"] + 1: bad("B5", node, name, a["window"], b["window"])
            if b["rows"][0]["v"] < a["rows"][0]["v"]: bad("old text", node, name, b["window"])
        for w in windows:
            n, got = w["window"], {k: v for k, v in w.items() if k not in ("got", "late")}
            if shown.setdefault((name, n), got) != got: bad("R6 " + name, node, got, shown[name, n])
            if not region: c.began[q, w["rows"][0]["v"]] = min(n, c.began.get((q, w["rows"][0]["v"]), n))
    for (name, n), w in shown.items():
        if n > last or (name, n) in c.checked: continue
        q, _, region = name.partition("."); row = w["rows"][0]; v = row["v"]; total += 1
        if (q, v) not in c.began: continue
        c.checked.add((name, n))
        due = max(u for u, first in texts[q].items() if isinstance(first, int) and first <= n)
        if v < due or texts[q].get(v) == "refused" or isinstance(texts[q].get(v), int) and n < texts[q][v]: bad("Q6 " + name, n, v, due, texts[q].get(v), texts[q][due])
        sites = frozenset(s for s in c.at if s not in w.get("left_out_sites", ()) and region in ("", PLACES[s][0]))
        want = answer(q[:-2], n, sites, texts[q][0], min(texts[other][0] for other in QUERIES if other[:-2] == q[:-2]))
        if (row["n"], row["s"]) != want and not ("ckpt" in name and w.get("left_out_sites")): bad("B1 " + name, w, want)
        dead = sum(site in sites and x == n for site, x in c.deaths)
        if w["missing_sources"] != dead and not ("ckpt" in name and w.get("left_out_sites") and w.get("partial")) and q[:3] != "tab" and n > c.settled / 1000: bad("R9", w, dead)
    for key, end in c.ends.items(): bad("end " + key[1], key[0], end)
    for promise, cases in broken.items():
        if (promise, len(cases)) not in told: say("BROKEN", promise, len(cases), cases[:2], cases[-1])
        told.add((promise, len(cases)))
    for promise in [p for p in broken if p[:2] not in ("B1", "Q6", "B6")]: broken[promise] = []
    say("checked", total)


def change(c, dice, busy):
    node = dice.choice([n for n in c.nodes if n not in busy] or c.nodes)
    kind = dice.choice("replace replace replace replace suspend suspend resume slice slice drain".split())
    if kind == "replace":
        qs = [q for q in dice.sample(QUERIES, dice.choice([1, 1, 2, 4])) if q not in c.changing]
        if not qs: return
        c.changing.update(qs); c.version += 1; v = c.version
        status, reply = c.call(node, "/v1/queries", "".join(text(q, v) for q in qs), 45)
        firsts = {e["name"]: e["first_window"] for e in reply["queries"]} if status == 200 else {}
        for q in qs: texts[q][v] = firsts.get(q, "refused" if 400 <= status < 500 else "unknown")
        say("  replace", v, qs, status, firsts or str(reply)[:200]); c.changing.difference_update(qs)
    elif kind in ("suspend", "resume"):
        site = dice.choice(sorted({n[:3] for n in busy}) or list(c.at)) if kind == "suspend" else dice.choice(sorted(c.suspended) or list(c.at))
        if kind == "suspend": c.suspended.add(site)
        status, reply = c.call(node, f"/v1/sites/{site}/{kind}", "", 45)
        say(" ", kind, site, status, [(e['name'], e['first_window'] or e['waits_because'][:40]) for e in reply.get('queries', ())] if status == 200 else reply)
    elif kind == "slice":
        q = dice.choice(QUERIES[2:]); status, plan = c.call(node, f"/v1/queries/{q}/explain")
        for stage in plan["stages"] if status == 200 else ():
            if stage["splittable"]: n = dice.choice([1, 2, 3]); say("  slice", q, stage["stage"], n, c.call(node, "/v1/slices/" + q, {"stage": stage["stage"], "slices": n}, method="PUT")[0])
    else:
        other = dice.choice(c.nodes); say("  drain", other, c.call(node, f"/v1/nodes/{other}/drain", "")[0]); time.sleep(8); c.call(node, f"/v1/nodes/{other}/undrain", "")


def fault(c, dice, busy):
    kind = dice.choice(os.environ.get("FAULTS", "kill wipe pause placer sitecut sitecut sitecut sitepause sitekill link oneway nodecut twins none").split())
    site, node, seconds = dice.choice(list(c.at)), dice.choice(c.nodes), dice.choice([2, 7, 12, 18])
    victims = c.at[site] if kind[:4] == "site" or kind in ("link", "oneway") else [node]
    view = c.call(node, "/v1/network")[1]
    if kind == "placer": victims = [view.get("placer") or node]; kind = dice.choice(["kill", "pause", "nodecut"] + ["clock"] * 3 * bool(c.environment))
    if kind == "twins" and view.get("replicas"):
        one = dice.choice(view["replicas"]); kind = dice.choice(["kill", "pause"])
        victims = sorted({r["node"] for r in view["replicas"] if all(r[k] == one[k] for k in ("query", "stage", "zone", "slice"))})[:2]
    say("==", kind, victims, seconds, now() // 1000); busy.update(victims)
    if "kill" in kind or kind == "wipe":
        for n in victims: c.kill(n)
        if kind == "wipe": shutil.rmtree(node + "/data")
        time.sleep(seconds)
        for n in victims: c.start(n)
    elif "pause" in kind:
        for n in victims: c.pause(n)
        time.sleep(seconds)
        for n in victims: c.resume(n)
    elif kind == "clock":
        offset = dice.choice([-86400, -30, -3, 3, 30, 86400]); say("   by", offset); c.clock(victims[0], offset); time.sleep(seconds + 5); c.clock(victims[0], 0)
    elif kind == "loss":
        c.nft(f"table ip cut {{ chain c {{ type filter hook output priority -400;\nudp sport {c.peer_ports(c.at[site])} udp dport != {c.peer_ports(c.at[site])} numgen random mod 100 < 50 drop\n}}\n}}\n"); time.sleep(seconds); c.heal()
    elif kind == "none": time.sleep(seconds)
    else:
        c.cut(victims, c.at[dice.choice([s for s in c.at if s != site])] if kind == "link" else None, kind != "oneway"); time.sleep(seconds); c.heal()
    if not c.ready(*c.nodes, seconds=60): bad("B6", "not ready")
    busy.clear()


def scenario(c):
    seed = int(os.environ.get("SEED", random.randrange(10**6))); dice = random.Random(seed); say("seed", seed, WORK)
    c.covered, c.began, c.checked, c.changing, c.suspended, c.version = {}, {}, set(), set(), set(), 0
    c.deaths, c.trio = [], {s["name"]: s["ingest"][0] for s in c.call(c.nodes[0], "/v1/network")[1]["sites"]}; say(c.trio)
    for site in c.at:
        for k in range(3): spawn(probe, c, site, f"{site}-{k}")
    spawn(mortals, c)
    time.sleep(3)
    for q in QUERIES:
        status, reply = c.call(c.nodes[0], "/v1/queries", text(q, 0)); need(status == 200, str(reply))
        texts[q][0] = reply["queries"][0]["first_window"]
    time.sleep(3)
    for q in QUERIES:
        for site in c.at:
            c.watch(dice.choice(c.at[site]), q, texts[q][0])
            if q[-1] == "f":
                for region in {PLACES[s][0] for s in c.at}: c.watch(dice.choice(c.at[site]), f"{q}.{region}")
    need(c.flowing(), f"windows did not flow at first {c.behind()}"); c.settled = now()
    busy, going = set(), threading.Event()
    def changes(dice):
        while going.wait():
            spawn(change, c, random.Random(dice.random()), set(busy)); time.sleep(dice.expovariate(1 / 2.5))
    spawn(changes, random.Random(seed + 1))
    for _ in range(int(sys.argv[1])):
        going.set()
        for _ in range(2): fault(c, dice, busy); time.sleep(dice.choice([0, 1, 4]))
        going.clear(); time.sleep(2)
        for site in list(c.suspended):
            if eventually(lambda: c.call(dice.choice(c.nodes), f"/v1/sites/{site}/resume", "")[0] in (200, 409), 20): c.suspended.discard(site)
        healed, lagging = time.time(), lambda: {k: v for k, v in c.behind(4).items() if k not in c.ends}
        if not eventually(lambda: not lagging(), 50):
            bad("B6", lagging()); c.command("why-stale"); c.command("status")
            json.dump([c.call(c.nodes[0], p)[1] for p in ("/v1/network", "/v1/queries")], open("stuck.json", "w"))
        say("flowing after %.1f s" % (time.time() - healed), now() // 1000)
        for n, p in list(c.processes.items()):
            if p.poll() is not None: bad("crash", n, p.poll()); c.start(n)
        check(c)
        json.dump({" ".join(k): v for k, v in c.seen.items()}, open("seen.json", "w")); json.dump(c.receipts, open("receipts.json", "w"))
        if os.path.exists("stop"): break
    verdict(1 if broken else 0, str(list(broken)))


if __name__ == "__main__":
    own_network()
    cluster = Cluster({s[:3]: int(s[3:] or 3) for s in os.environ.get("SITES", "ams fra nyc tyo").split()}, NUMBERS, places=PLACES, **({"retention": sys.argv[2] + "s"} if sys.argv[2:] else {}))
    for node in cluster.nodes if "clock" in os.environ.get("FAULTS", "") else (): cluster.clock(node, 0)
    cluster.wide_area(); cluster.run(scenario)
