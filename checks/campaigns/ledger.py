#!/usr/bin/env python3
"""ledger.py SEED SECONDS [FAULT,FAULT...]: probes, one-offs, exports and consoles under faults, with a checker. Needs root, nft and cc."""
import itertools, traceback, collections
from rig import *
own_network()
SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2])
KINDS = (sys.argv[3] if len(sys.argv) > 3 else "kill,empty,old,pause,cut,narrow,full,replace,add,flood,clock,power").split(",")
R = random.Random(SEED)
HOP = "FROM HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '20' SECOND)"
LAT = "WITH t AS (SELECT ts, k, x FROM measurements) SELECT k % 4 AS g, COUNT(*) AS n, SUM(x) AS s FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(k)) GROUP BY 1"
SQL = f"""
CREATE QUERY plain WITH (regional_feeds = 'standby') AS SELECT k % 4 AS g, COUNT(*) AS n, SUM(x) AS s FROM measurements GROUP BY 1;
CREATE QUERY hop WITH (regional_feeds = 'standby') AS SELECT k % 4 AS g, COUNT(*) AS n, SUM(x) AS s {HOP} GROUP BY 1;
CREATE QUERY hopout WITH (leave_out_after = '8 s') AS SELECT k % 4 AS g, COUNT(*) AS n, SUM(x) AS s {HOP} GROUP BY 1;
CREATE QUERY lat WITH (regional_feeds = 'standby') AS {LAT};
CREATE QUERY latout WITH (leave_out_after = '8 s', regional_feeds = 'standby') AS {LAT};
CREATE QUERY ck AS WITH t AS (SELECT THIS_SECOND() AS ts, k, SUM(x) AS x FROM measurements GROUP BY k)
 SELECT k % 4 AS g, COUNT(*) AS n, SUM(x) AS s FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(k)) GROUP BY 1;
"""
QUERIES = ["plain", "hop", "hopout", "lat", "latout", "ck"]
if "tables" in KINDS:
    AGG = "WITH t AS (SELECT THIS_SECOND() AS ts, k, SUM(x) AS x FROM measurements GROUP BY k)"
    JOIN = "SELECT m.k % 4 AS g, COUNT(*) AS n, SUM(l.x) AS s FROM measurements m JOIN LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(k)) l ON l.k = m.k GROUP BY 1"
    QUERIES = ["plain", "lat", "latout", "latjoin", "ckjoin", "ckreg", "ckout"]
    SQL = SQL[:SQL.index("CREATE QUERY hop ")] + SQL[SQL.index("CREATE QUERY lat "):SQL.index("CREATE QUERY ck ")] + f"""
CREATE QUERY latjoin WITH (regional_feeds = 'standby') AS WITH t AS (SELECT ts, k, x FROM measurements) {JOIN};
CREATE QUERY ckjoin AS {AGG} {JOIN};
CREATE QUERY ckout WITH (leave_out_after = '8 s') AS {AGG} {LAT[LAT.index("SELECT k % 4"):]};
CREATE QUERY ckreg AS WITH t AS (SELECT THIS_SECOND() AS ts, region, k, SUM(x) AS x FROM measurements GROUP BY region, k)
 SELECT k % 4 AS g, COUNT(*) AS n, SUM(x) AS s FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(region, k)) GROUP BY 1;"""
    KINDS.remove("tables"); PLACES["fra"] = PLACES["los"]
HEAVY = "startover" in KINDS
if HEAVY:
    QUERIES = ["hop", "hoplag", "lat"]
    SQL = f"""CREATE QUERY plain AS SELECT COUNT(*) AS n FROM measurements;
CREATE QUERY hop AS SELECT k % 4 AS g, SUM(n) AS n, SUM(s) AS s FROM (SELECT k, COUNT(*) AS n, SUM(x) AS s, MAX(x) AS m {HOP} GROUP BY k HAVING m > 0) t GROUP BY 1;
CREATE QUERY hoplag AS SELECT a.k % 4 AS g, COUNT(*) AS n, SUM(b.s) AS s FROM (SELECT DISTINCT k FROM measurements) a
 JOIN (SELECT k, SUM(x) AS s FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '20' SECOND) GROUP BY k) b ON a.k = b.k GROUP BY 1;
CREATE QUERY lat AS {LAT};"""
ids = itertools.count(1)
row = lambda: {"k": random.randrange(200_000 if HEAVY else 3000), "x": next(ids)}
PATH = "/v1/streams/measurements/batches"
sent, exports, problems, stop, feeds = [], [], collections.defaultdict(list), [], collections.defaultdict(list)

refusals = collections.Counter()

def scenario(c):
    c.wide_area(30)
    trio = {s: c.at[s][:3] for s in c.at}
    sites = ["ams", "nyc", "tyo"]
    first = c.call("ams-1", "/v1/queries/plain")[1]["first_window"]
    since = {s: first for s in sites}

    def deliver(site, kind, batch, headers, turn, hedge=.25):
        done, entry = threading.Event(), {"site": site, "kind": kind, "batch": batch, "sent": now(), "answers": []}
        sent.append(entry)
        def offer(node):
            status, reply = c.call(node, PATH + "?site=" + site, batch, 5, headers=headers)
            if status not in (0, 429, 503, 421): entry["answers"].append((status, reply, now(), node)); done.set()
            else: entry["failed"] = 1; refusals[status, str(reply)[:60]] += 1
        for tries in itertools.count():
            spawn(offer, trio[site][turn % 3])
            if hedge > 2:  # It waits for an answer, and obeys Retry-After.
                if eventually(lambda: done.wait(.15) or entry.pop("failed", 0), hedge) and not done.is_set(): time.sleep(1)
                if done.is_set(): return turn, entry
                turn += 1; continue
            if done.wait(hedge if tries < 6 else 1): return turn, entry
            turn += 1

    def probe(site, name, slow=0, declares=True):
        until, turn = now() - slow, random.randrange(3)
        begin, rows = until - 1, 0
        while True:
            last = bool(stop)
            turn, _ = deliver(site, "slow" if slow > 400 else "probe", {"source": name, "from": begin, "until": until, "last": last, "rows": [{"ts": random.randrange(begin, until), **row()} for _ in range(rows)]},
                              {"Braid-Failover-Ms": "500"} if declares else {}, turn, .25 if declares else 3)
            if last: return
            time.sleep(max(.001, (until + slow + 250 - now()) / 1000))
            begin, until, rows = until, min(max(until + 1, now() - slow), until + 5000), 60 if HEAVY else 2

    def one_offs(site):
        again = []
        while not stop:
            time.sleep(.4)
            kind, rows, headers = random.choice(["keyed", "keyed", "bare", "timed", "again"]), [row(), row()], {}
            if kind == "again":
                again = [a for a in again if a[0]["sent"] > now() - (280_000 if a[0]["kind"] == "keyed" else 50_000)]
                if again:
                    entry, headers = random.choice(again)
                    status, reply = c.call(random.choice(trio[site]), PATH + "?site=" + site, {**entry["batch"], "rows": entry["batch"]["rows"][::-1]}, 4, headers=headers)
                    if status == 200: entry["answers"].append((status, reply, now(), "again"))
                continue
            if kind == "keyed": headers = {"Idempotency-Key": f"key{next(ids)}"}
            if kind == "timed": rows = [{"ts": now() - random.randrange(-1000, 3000), **r} for r in rows]
            batch = {"source": "hand", "rows": rows}
            if kind == "bare":
                began = now(); node = random.choice(trio[site]); status, reply = c.call(node, PATH + "?site=" + site, batch, 4)
                sent.append({"site": site, "kind": kind, "batch": batch, "sent": began, "answers": [(status, reply, now(), node)] if status not in (0, 429, 503) else []})
            else: again.append((deliver(site, kind, batch, headers, random.randrange(3), .7)[1], headers))

    exported = {}
    def exporter(site):
        exported[site] = since[site] - 1
        while True:
            time.sleep(1.5)
            a, node, began = max(since[site], min(exported[site] + 1, now() // 1000 - 3) - random.randrange(2 if HEAVY else 25)), random.choice(trio[site]), now()
            b = min(now() // 1000 - 2, exported[site] + 40)
            if b < a: continue
            status, text = c.call(node, f"{PATH}?from={a}&to={b}&sealed=true&arrivals=true&site={site}", timeout=15)
            if status == 410:
                if text["oldest_window"] > exported[site] + 1: say("export expired", site, exported[site], text); problems["unexported"].append((site, exported[site], text))
                since[site] = text["oldest_window"] + 2; exported[site] = max(exported[site], text["oldest_window"])
            if status != 200: continue
            lines = [json.loads(l) for l in text.splitlines()]
            if any("error" in l for l in lines): problems["export error"].append((node, lines[-1])); continue
            exports.append((site, node, a, b, began, lines)); exported[site] = max(exported[site], b)

    def load(site):
        for k, (slow, declares) in enumerate([(0, True), (0, False), (150, True)] + [(3000, True)] * (site == "nyc")): spawn(probe, site, f"{site}-p{k}", slow, declares)
        spawn(one_offs, site); spawn(exporter, site)

    def feed(node, name):
        following = None
        while True:
            try:
                reply, kind = c.request(node, f"/v1/queries/{name}/windows" + (f"?from={following}" if following else ""), timeout=8), None
                if reply.status == 410: following = max(following or 0, json.load(reply).get("oldest_window", 0))
                for line in reply if reply.status == 200 else ():
                    if line.startswith(b"event:"): kind = line[6:].strip()
                    elif line.startswith(b"data:") and line.endswith(b"\n") and kind == b"window":
                        e = json.loads(line[5:])
                        if following and e["window"] != following: problems["feed gap"].append((node, name, following, e["window"]))
                        feeds[node, name].append(e); following = e["window"] + 1
            except (OSError, http.client.HTTPException): pass
            time.sleep(1.5)

    for s in sites: load(s)
    for n in ("ams-2", "nyc-1", "tyo-3"):
        for q in QUERIES: c.watch(n, q, first)
    for n, region in (("ams-3", "europe"), ("nyc-2", "america"), ("tyo-1", "asia")):
        for q in {"plain", "hop", "lat", "latout", "latjoin"} & set(QUERIES): spawn(feed, n, f"{q}.{region}")

    def warnings(n):
        return {l.split('"')[1] for l in str(c.call(n, "/metrics", timeout=3)[1]).splitlines() if l.startswith("braid_warning{") and float(l.split()[-1]) > 0}
    def settle():
        if not c.ready(*list(c.processes), seconds=60): say("NOT READY", [(n, c.call(n, "/ready")) for n in c.processes if c.call(n, "/ready")[0] != 200], {n: p.poll() for n, p in c.processes.items() if p.poll() is not None})
        if not eventually(lambda: not any("ingest-history-incomplete" in warnings(n) for n in c.processes), 40): say("HISTORY INCOMPLETE")
    def api(path, body=b"", method=None):
        for _ in range(20):
            r = c.call(R.choice(trio["ams"] + trio["nyc"]), "/v1/" + path, body, method=method)
            if r[0] not in (0, 409, 503): break
            time.sleep(1)
        say(path, r); return r[0] == 200
    def fault(kind):
        site = R.choice(sites); node = R.choice(trio[site]); span = R.choice([2, 6, 14, 22])
        say("FAULT", kind, node, span, "at", now() // 1000 - first)
        if kind in ("kill", "empty", "old"):
            if kind == "old":
                c.pause(node); subprocess.run(["cp", "-a", node + "/data", node + ".old"]); c.resume(node); time.sleep(6)
            c.kill(node)
            if kind != "kill": shutil.rmtree(node + "/data")
            if kind == "old": subprocess.run(["mv", node + ".old", node + "/data"])
            time.sleep(span / 2); c.start(node)
        if kind == "power":
            for n in trio[site]: c.kill(n)
            time.sleep(span)
            for n in trio[site]: c.start(n)
        if kind == "twins":
            replicas = [r for r in c.call(node, "/v1/network")[1]["replicas"] if r["scope"].lower() != "site"]
            key = lambda r: (r["query"], r["stage"], r["zone"], r["slice"])
            chosen = key(R.choice(replicas)); dead = sorted({r["node"] for r in replicas if key(r) == chosen}); say("  twins", chosen, dead)
            for n in dead: c.kill(n)
            if not chosen[0].startswith("ck") and R.random() < .5: shutil.rmtree(dead[0] + "/data")
            time.sleep(span / 2)
            for n in dead: c.start(n)
        if kind == "startover":
            replicas = [r for r in c.call(node, "/v1/network")[1]["replicas"] if r["scope"].lower() in ("global", "region") and r["query"].startswith("hop")]
            key = lambda r: (r["query"], r["stage"], r["zone"], r["slice"])
            one = R.choice([r for r in replicas if r["scope"].lower() == "global"] or replicas); twins = [r["node"] for r in replicas if key(r) == key(one) and r["node"] != one["node"]]
            rule = f"table ip cut {{ chain c {{ type filter hook output priority -400;\nudp sport {c.peer_ports([n for n in c.nodes if n not in c.at[one['site']]])} udp dport {c.peer_ports(c.at[one['site']])} %s\n}}\n}}\n"
            c.nft(rule % "counter"); time.sleep(3)
            rate = int(subprocess.run("nft list table ip cut", shell=True, capture_output=True, text=True).stdout.split("bytes ")[1].split()[0]) / 3
            c.heal(); c.nft(rule % f"limit rate over {int(rate * R.choice([1.1, 1.3]))} bytes/second drop"); say("  narrow", key(one), one["node"], twins, int(rate))
            c.pause(one["node"]); time.sleep(R.choice([3.5, 12])); c.resume(one["node"])
            before = open(one["node"] + ".log").read().count("drops its backlog")
            say("  started over:", bool(eventually(lambda: open(one["node"] + ".log").read().count("drops its backlog") > before, 20)))
            time.sleep(R.choice([2, 10, 19])); c.kill(twins[0]); time.sleep(3); c.heal(); time.sleep(3); c.start(twins[0])
        if kind == "suspend":
            if api(f"sites/{site}/suspend"): time.sleep(span); api(f"sites/{site}/resume")
        if kind == "retext":
            q = R.choice(["lat", "latout"])
            api("queries", f"CREATE OR REPLACE QUERY {q} WITH (regional_feeds = 'standby'" + ", leave_out_after = '8 s'" * (q == "latout") + f") AS {LAT} ORDER BY 1 LIMIT {R.randrange(10, 9999)};")
        if kind == "pause": c.pause(node); time.sleep(span / 2); c.resume(node)
        if kind in ("cut", "cutkill"):
            c.cut(c.at[site]); time.sleep(12)
            if kind == "cutkill" or R.random() < .5:
                other = R.choice([n for s in sites for n in trio[s]]); wipe = R.random() < .5; say("  and kill", other, wipe); c.kill(other)
                if wipe: shutil.rmtree(other + "/data")
                time.sleep(2); c.start(other)
            time.sleep(span); c.heal()
        if kind == "narrow":
            a, b = c.peer_ports(c.at[site]), c.peer_ports([n for n in c.nodes if n not in c.at[site]])
            c.nft(f"table ip cut {{ chain c {{ type filter hook output priority -400;\nudp sport {a} udp dport {b} limit rate over {R.choice([4, 10, 25])} kbytes/second drop\n}}\n}}\n"); time.sleep(span + 6); c.heal()
        if kind == "full":
            full = R.sample(trio[site], R.choice([1, 2]))
            for n in full: subprocess.run(["dd", "if=/dev/zero", f"of={n}/filler", "bs=64k"], capture_output=True)
            time.sleep(span + 5)
            for n in full: os.remove(n + "/filler")
        if kind == "flood":
            import socket
            held, full = [], R.sample(trio[site], R.choice([1, 2, 3]))
            body = json.dumps({"source": "bulk", "pad": "x" * 200_000, "rows": []}).encode()
            for n in full:
                for _ in range(260):
                    try:
                        s = socket.create_connection(("127.0.0.1", c.ports[n]), 2); held.append(s)
                        s.sendall(f"POST {PATH} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.token}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body[:-5])
                    except OSError: pass
            time.sleep(min(span, 8))
            for s in held: s.close()
        if kind == "clock":
            c.clock(node, R.choice([-3600, -40, -3, 3, 40, 3600])); time.sleep(span); c.clock(node, 0); time.sleep(2)
        if kind == "replace":
            old, new = R.choice(trio["ams"]), next(n for n in c.at["ams"] if n not in trio["ams"]); dead = R.random() < .4
            if dead: c.kill(old); time.sleep(span / 2)
            if api(f"nodes/{old}/replace" + "?force=true" * dead, {"with": new}): trio["ams"][trio["ams"].index(old)] = new
            if dead: c.start(old)
            time.sleep(4)
        if kind == "add" and "fra" not in sites:
            c.file["sites"].append(late_site); c.save(); c.command("site", "add", "fra")
            for n in c.at["fra"]: c.start(n)
            c.nodes += c.at["fra"]; since["fra"] = now() // 1000; sites.append("fra"); load("fra")
            for q in QUERIES: c.watch("fra-1", q)
            time.sleep(8)
    time.sleep(8)
    end, deck = time.time() + SECONDS, []
    while time.time() < end:
        deck = deck or R.sample(KINDS, len(KINDS))
        fault(deck.pop()); settle()
        if R.random() < .6 and not eventually(lambda: not c.behind(6), 45):
            say("STUCK", c.behind(6)); c.command("status"); problems["stuck"].append(now() // 1000 - first)
    if not eventually(lambda: not c.behind(6), 60): problems["stuck"].append(c.behind(6)); c.command("status")
    stop.append(1); time.sleep(12)
    import pickle; pickle.dump((first, sent, exports, dict(c.seen), dict(feeds)), open("record.pickle", "wb"))

    # The checker.
    horizon = min(exported.values())
    counted, arrived, lateness = {}, {}, collections.defaultdict(set)
    index = collections.defaultdict(list)
    for site, node, a, b, began, lines in list(exports):
        have = collections.Counter()
        for l in lines:
            for r in l["rows"]:
                late = r["ts"] // 1000 in l["late_windows"]
                have[r["x"], r["ts"]] += 1; lateness[r["x"], r["ts"]].add(late)
                if not late: counted[r["x"], r["ts"]] = (site, r["k"])
                elif "arrived" in l: arrived[r["x"], r["ts"]] = (site, r["k"], l["arrived"])
        if have and max(have.values()) > 1: problems["twice in an export"].append((node, a - first, b - first, have.most_common(1)))
        index[site].append((node, a, b, began, have))
    stamps, copies = collections.defaultdict(list), collections.defaultdict(list)
    for x, ts in counted: stamps[x].append(ts)
    for x, ts in lateness: copies[x].append(ts)
    for key, v in lateness.items():
        if len(v) > 1: problems["exports differ on lateness"].append(key)
    opened = {}
    for e in list(sent):
        site, kind, b = e["site"], e["kind"], e["batch"]
        good = [a for a in e["answers"] if a[0] == 200]
        if e["answers"] and e["answers"][0][0] != 200: problems["refused"].append((site, kind, e["answers"][0]))
        if len({(a[1]["saved"], tuple(a[1]["late_windows"])) for a in good}) > 1: problems["receipts differ"].append(e)
        for r in b["rows"]:
            if len(stamps[r["x"]]) > 1: problems["counted twice"].append((e, stamps[r["x"]]))
            elif len(copies[r["x"]]) > 1: problems["note: a late try is exported too"].append((kind, copies[r["x"]]))
        if not good: continue
        reply, got = good[0][1], good[0][2]
        if kind == "probe":
            begins = opened.setdefault(b["source"], reply["open_from"])
            if any(w * 1000 >= begins for w in reply["late_windows"]): problems["late probe"].append((b["source"], [w - first for w in reply["late_windows"]], got - e["sent"], e["sent"] - b["until"]))
        for r in b["rows"]:
            ts = r.get("ts") or (stamps[r["x"]] or [None])[0]
            if "ts" not in r:
                if reply["late_windows"] or (not ts and got // 1000 < exported[site]): problems["one-off lost"].append(e)
                if ts and not e["sent"] - 1100 <= ts <= got + 1100: problems["stamp"].append((e, ts))
                if not ts: continue
            if lateness.get((r["x"], ts), {ts // 1000 in reply["late_windows"]}) != {ts // 1000 in reply["late_windows"]}: problems["receipt and export differ"].append(e)
            for node, a, z, began, have in index[site]:
                if a <= ts // 1000 <= z and began > got and not have[r["x"], ts]: problems["export lacks"].append((node, a - first, z - first, e))
    by_window = collections.defaultdict(list)
    for (x, ts), (site, k) in counted.items(): by_window[ts // 1000].append((site, ts, k, x))
    memo, by_arrival = {}, collections.defaultdict(list)
    for (x, ts), (site, k, w) in arrived.items(): by_arrival[w].append((site, ts, k, x))
    def table(q, used, w):
        """The LATEST tables before each window."""
        if (q, used) not in memo:
            t, memo[q, used] = {}, {}
            for v in range(first, now() // 1000 + 1):
                if "join" in q: memo[q, used][v] = group((k, t[k, ""][1]) for s, _, k, _ in by_window[v] if s in used and (k, "") in t)
                else: memo[q, used][v] = group((k, x) for (k, _), (_, x) in t.items())
                fresh = collections.Counter()
                for site, ts, k, x in by_window[v] + by_arrival[v]:
                    if site not in used: continue
                    k = (k, PLACES[site][0] if q == "ckreg" else "")
                    if q.startswith("ck"): fresh[k, ts // 1000] += x
                    elif k not in t or (ts, -x) > (t[k][0], -t[k][1]): t[k] = (ts, x)
                for (k, second), x in fresh.items():
                    if k not in t or second > t[k][0]: t[k] = (second, x)
        return memo[q, used].get(w)
    def group(pairs):
        g = {}
        for k, x in pairs: n, s = g.get(k % 4, (0, 0)); g[k % 4] = (n + 1, s + x)
        return g
    judged, heads = collections.Counter(), {}
    for (node, name), events in list(c.seen.items()) + list(feeds.items()):
        q, _, region = name.partition(".")
        for before, e in zip([None] + events, list(events)):
            w = e["window"]
            if not region and before and w != before["window"] + 1: problems["gap"].append((node, name, w - first))
            if w > horizon or (q.startswith("ck") and e.get("left_out_sites")): continue
            head = json.dumps({k: v for k, v in e.items() if k not in ("late", "got")})
            if heads.setdefault((name, w), head) != head: problems["consoles differ"].append((name, w - first, head, heads[name, w]))
            used = frozenset(s for s in sites if s not in e.get("left_out_sites", []) and region in ("", PLACES[s][0]))
            if (name, w, used) in memo: want = memo[name, w, used]
            elif q == "hoplag":
                keys, sums = {k for s, _, k, _ in by_window[w] if s in used}, collections.Counter()
                for v in range(max(first, w - 20), w):
                    for s, _, k, x in by_window[v]:
                        if k in keys and s in used: sums[k] += x
                want = group(sums.items())
            elif q.startswith(("lat", "ck")): want = table(q, used, w)
            else: want = group((k, x) for v in range(max(first, w - (19 if "hop" in q else 0)), w + 1) for s, _, k, x in by_window[v] if s in used)
            judged[name] += 1; memo[name, w, used] = want
            if want != {r["g"]: (r["n"], r["s"]) for r in e["rows"]}: problems["wrong " + name].append((node, w - first, sum(r["n"] for r in e["rows"]), sum(n for n, _ in want.values()), e.get("left_out_sites")))
    for key, end in c.ends.items(): problems["ended"].append((key, end))
    say("first", first, "requests", len(sent), "exports", len(exports), "judged", dict(judged), "exited", {n: p.poll() for n, p in c.processes.items() if p.poll() is not None})
    say("refusals", refusals.most_common(12))
    for kind, found in problems.items(): say("PROBLEM", kind, len(found), str(found[:6])[:1200], "...", str(found[-1])[:300])
    real = [p for p in problems if not p.startswith("note")]
    verdict(int(bool(real)), str(real))

c = Cluster({"ams": 4, "nyc": 3, "tyo": 3, "fra": 3}, NUMBERS + SQL, places=PLACES, retention=os.environ.get("RETENTION", "2m"))
late_site = c.file["sites"].pop(); c.save()
for n in c.ports:
    if "clock" in KINDS: c.clock(n, 0)
    if "full" in KINDS: os.mkdir(n); subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", n], check=True); open(n + ".img", "w")
c.nodes = [n for n in c.nodes if not n.startswith("fra")]
def guarded(c):
    try: scenario(c)
    except Exception: traceback.print_exc(); raise
c.run(guarded)
