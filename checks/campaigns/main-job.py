#!/usr/bin/env python3
"""Load, faults and a checker that shares no code with Braid. Needs root, nftables, loop devices and cc.
    main-job.py EPISODE,EPISODE,... [RETENTION]      exits 1 if the record breaks a promise
With the episode `upgrade`, the nodes run the checkout in RELEASE_0_4 until then."""
import collections, functools, ipaddress
from rig import *

SQL = """
CREATE QUERY minute AS SELECT region, COUNT(*) AS n, SUM(rtt_us) AS s FROM TUMBLE(TABLE pings, DESCRIPTOR(ts), INTERVAL '1' MINUTE) GROUP BY region ORDER BY region;
CREATE QUERY hop WITH (regional_feeds = 'standby') AS SELECT prefix, COUNT(*) AS n, MAX(rtt_us) AS m, COUNT(DISTINCT rtt_us / 100) AS d FROM HOP(TABLE pings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '150' SECOND) GROUP BY prefix ORDER BY prefix;
CREATE QUERY nested AS WITH r AS (SELECT THIS_SECOND() AS ts, region, COUNT(*) AS n FROM HOP(TABLE pings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '40' SECOND) GROUP BY region)
  SELECT SUM(n) AS s FROM HOP(TABLE r, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '50' SECOND);
CREATE QUERY tab AS WITH r AS (SELECT THIS_SECOND() AS ts, rtt_us / 100 AS k, COUNT(*) AS n FROM pings WHERE rtt_us IS NOT NULL GROUP BY rtt_us / 100)
  SELECT COUNT(*) AS ks, SUM(n * k) AS s FROM LATEST(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(k));
"""
QUERIES = ["region_health", "worst_prefixes", "anomalies", "minute", "hop", "nested", "tab"]
broken = collections.defaultdict(list)
bad = lambda promise, *what: broken[promise].append(what)
net = lambda k: f"10.0.{k}.0/24"


def reference(c):
    pings, changes = collections.defaultdict(list), collections.defaultdict(list)
    for site, batch, status, reply in list(c.receipts):
        for row in batch["rows"] if status == 200 else ():
            w = row["ts"] // 1000
            if w in reply["late_windows"]: continue
            if "target" in row: pings[w].append((PLACES[site][0], int(row["target"].split(".")[2]), row["rtt_us"], batch["source"]))
            else: changes[w].append((PLACES[site][0], row["prefix"]))

    def group(rows, key):
        out = collections.defaultdict(list)
        for row in rows: out[key(row)].append(row)
        return sorted(out.items())

    @functools.cache
    def answer(name, w):
        query, _, region = name.partition(".")
        span = lambda a, b, of=pings: [r for x in range(a, b + 1) for r in of.get(x, ()) if region in ("", r[0])]
        ok = lambda rows: [r[2] for r in rows if r[2] is not None]
        if query == "region_health":
            return [dict(region=k, probes=len({r[3] for r in g}), sent=len(g), lost=len(g) - len(a), rtt_sum_us=sum(a) if a else None,
                         rtt_p99_ms=a[-(-99 * len(a) // 100) - 1] // 1000 if a else None) for k, g in group(span(w, w), lambda r: r[0]) for a in [sorted(ok(g))]]
        if query == "worst_prefixes":
            rows = [dict(prefix=net(k), regions=len({r[0] for r in g}), sent=len(g), lost=len(g) - len(ok(g)), rtt_max_us=max(ok(g), default=None)) for k, g in group(span(w, w), lambda r: r[1])]
            return sorted((r for r in rows if r["lost"]), key=lambda r: -r["lost"])[:20]
        if query == "anomalies":
            base, moved, rows = dict(group(span(w - 30, w - 1), lambda r: r[:2])), collections.Counter(r[1] for r in span(w - 60, w - 1, changes)), []
            for k, g in group(span(w, w), lambda r: r[:2]):
                b = base.get(k, []); x, y = ok(g), ok(b)
                if len(g) < 3 or len(y) < 10: continue
                rtt, was = sum(x) // len(x) if x else None, sum(y) // len(y)
                score = (min(10000, max(0, rtt - was) * 1000 // was) if x else 0) + 10 * max(0, (len(g) - len(x)) * 1000 // len(g) - (len(b) - len(y)) * 1000 // len(b))
                n = moved[net(k[1])]
                if score: rows.append(dict(region=k[0], prefix=net(k[1]), score=score * (2 if n else 1), sent=len(g), lost=len(g) - len(x), rtt_us=rtt, base_rtt_us=was, route_changes=n))
            return sorted(rows, key=lambda r: -r["score"])[:20]
        if query == "minute":
            return [dict(region=k, n=len(g), s=sum(ok(g))) for k, g in group(span(w - 59, w), lambda r: r[0])] if w % 60 == 59 else []
        if query == "hop":
            return [dict(prefix=net(k), n=len(g), m=max(ok(g), default=None), d=len({x // 100 for x in ok(g)})) for k, g in group(span(w - 149, w), lambda r: r[1])]
        if query == "nested":
            return [dict(s=sum(len(pings.get(y, ())) for x in range(w - 49, w + 1) for y in range(x - 39, x + 1)) or None)]
        table = {}
        for x in sorted(pings):
            if x < w: table.update(counts(x))
        return [dict(ks=len(table), s=sum(k * n for k, n in table.items()) if table else None)]

    counts = functools.cache(lambda x: dict(collections.Counter(r[2] // 100 for r in pings[x] if r[2] is not None)))
    return answer


def replay(c, node, query, first, last):
    windows, kind = [], None
    try:
        reply, end = c.request(node, f"/v1/queries/{query}/windows?from={first}", timeout=20), time.time() + 30
        if reply.status != 200: return bad("R14", node, query, reply.status, reply.read()) or []
        for line in reply:
            if line.startswith(b"event:"): kind = line[6:].strip()
            elif line.startswith(b"data:") and kind == b"window": windows.append(json.loads(line[5:]))
            if windows and windows[-1]["window"] >= last: return windows
            if time.time() > end: break
    except OSError: pass
    bad("R14", node, query, "the replay stopped after", len(windows))
    return windows


def check(c, first):
    last = now() // 1000 - 4
    if RETENTION: first = max(first, last - RETENTION + 30)
    feeds = dict(c.seen)
    for node in c.nodes:
        for query in QUERIES: feeds[node + " again", query] = replay(c, node, query, first, last)
    answer, total = reference(c), 0
    for (node, query), windows in feeds.items():
        windows = [w for w in list(windows) if w["window"] <= last]
        total += len(windows)
        for a, b in zip(windows, windows[1:]):
            if b["window"] != a["window"] + 1: bad("B2/B5", node, query, a["window"], b["window"])
        for w in windows:
            if w["rows"] != answer(query, w["window"]): bad("B1 " + query, node, w["window"], w["rows"][:2], answer(query, w["window"])[:2])
            delay = w.get("got", 0) - 1000 * w["window"] - 1000
            if "got" in w and (w["late"] and delay < 2000 or not w["late"] and delay > 3000): bad("R9", node, query, w["window"], w["late"], delay)
    for key, end in c.ends.items():
        if "." not in key[1]: bad("R8/R12", key, end)
    receipts = [r for r in list(c.receipts) if r[1]["until"] < last * 1000]
    for site, batch, status, reply in receipts:
        if status != 200: bad("S12", site, status, reply)
        elif reply["late_windows"] and batch["from"] > c.settled: bad("S13", batch["source"], batch["from"], reply)
    receipts = [r for r in receipts if r[1]["from"] >= first * 1000 and r[2] == 200]
    stream_of = lambda batch: batch["source"].split("-")[1]
    rows_of = lambda batch: sorted(json.dumps({k: v for k, v in r.items() if v is not None}, sort_keys=True) for r in batch["rows"])
    for node in c.nodes:
        lines = []
        for stream in ("measurements", "route_changes"):
            text = eventually(lambda: (r := c.call(node, f"/v1/streams/{stream}/batches?from={first}&to={last}"))[0] == 200 and r[1], 20)
            if not text: bad("S14", node, "no export")
            lines += [json.loads(line) for line in (text or "").splitlines()]
        saved = {(b["source"], b["from"]): b for b in lines}
        if len(saved) != len(lines): bad("S14", node, "twice")
        for site, batch, _, reply in receipts:
            if site != node[:3]: continue
            got = saved.get((batch["source"], batch["from"]))
            if not got or rows_of(got) != rows_of(batch) or got["late_windows"] != reply["late_windows"]: bad("B4/S14", node, batch["source"], batch["from"], bool(got))
    for site, batch, _, reply in random.sample(receipts, min(200, len(receipts))):
        status, again = c.call(random.choice(c.at[site]), f"/v1/streams/{stream_of(batch)}/batches", {**batch, "rows": batch["rows"][::-1]})
        if status != 200 or any(again[k] != reply[k] for k in ("saved", "late_windows")): bad("S3", batch["source"], batch["from"], status, again)
    say("checked", total, "windows and", len(c.receipts), "receipts; feeds:", {k: len(v) for k, v in c.seen.items() if "." in k[1]})
    for promise, cases in broken.items(): say("BROKEN", promise, len(cases), cases[:3], cases[-1])


def episode(c, kind, dice):
    kind, _, seconds = kind.partition(":")
    seconds, node, site = int(seconds or 4), dice.choice(c.nodes), dice.choice(list(c.at))
    replicas = c.call(c.nodes[0], "/v1/network")[1]["replicas"]
    one = dice.choice([r for r in replicas if r["query"] in ("anomalies", "hop", "nested", "minute")])
    twins = sorted({r["node"] for r in replicas if all(r[k] == one[k] for k in ("query", "stage", "zone", "slice"))})
    victims = {"power": [node], "sitepower": c.at[site], "allpower": c.nodes, "upgrade": c.nodes, "twinpower": twins, "twinpause": twins, "sitepause": c.at[site], "sitecut": c.at[site]}.get(kind, [node])
    say("==", kind, seconds, victims, [one[k] for k in ("query", "stage", "zone")] if "twin" in kind else "")
    if "power" in kind or kind in ("wipe", "eio", "halfopen", "upgrade"):
        if kind == "upgrade": c.home = HOME
        if kind == "eio":
            c.fail_disk(node)
            if not eventually(lambda: c.processes[node].poll() is not None, 10): bad("S18", node, "goes on after a failed sync")
            c.kill(node); c.remount(node)
        elif kind == "halfopen":
            ports = f"{{{c.ports[node]},{c.ports[node] + 1}}}"
            c.nft("table ip cut { chain c { type filter hook output priority -400;\ntcp flags & (fin|rst) != 0 tcp sport " + ports + " drop\ntcp flags & (fin|rst) != 0 tcp dport " + c.peer_ports(c.nodes) + " drop\n}\n}\n")
            c.lose_power(victims)
        else: c.lose_power(victims)
        if kind == "wipe": shutil.rmtree(node + "/data")
        time.sleep(seconds)
        for n in victims: c.start(n)
    elif "pause" in kind:
        for n in victims: c.pause(n)
        time.sleep(seconds)
        for n in victims: c.resume(n)
    elif "cut" in kind:
        c.cut(victims)
        if kind == "sitecut":
            for other in set(c.at) - {site}:
                for q in ("anomalies", "hop"):
                    key = c.at[other][dice.randrange(3)], f"{q}.{PLACES[other][0]}"
                    if key not in c.seen: c.watch(*key)
        time.sleep(seconds); c.heal()
    elif kind == "hog":
        for q in ("minute", "hop", "nested", "tab"): c.call(node, "/v1/priorities/" + q, {"priority": "low"}, method="PUT")
        hogs = [subprocess.Popen(["timeout", str(seconds), "sh", "-c", "while :; do :; done"]) for _ in range(40)]
        for hog in hogs: hog.wait()
        say("   nodes that paused queries:", [n for n in c.nodes if "Pausing" in open(n + ".log").read()])
    elif kind in ("split", "merge"):
        for q in ("anomalies", "hop", "nested", "tab"):
            for stage in c.call(node, f"/v1/queries/{q}/explain")[1]["stages"]:
                if stage["splittable"]: c.call(node, "/v1/slices/" + q, {"stage": stage["stage"], "slices": 2 if kind == "split" else 1}, method="PUT")
        return time.sleep(seconds)
    healed = time.time()
    if not c.ready(*c.nodes, seconds=90): bad("B6", kind, "not ready")
    c.heal()
    if not eventually(lambda: not lagging(c), 60):
        bad("B6", kind, lagging(c)); c.command("why-stale")
    say("   flowing %.1f s after the end" % (time.time() - healed))
    for n, p in list(c.processes.items()):
        if p.poll() is not None: bad("crash", n, p.poll()); c.start(n)
    time.sleep(3)


lagging = lambda c: {k: v for k, v in c.behind().items() if "." not in k[1] and k not in c.ends}


def scenario(c):
    seed = int(os.environ.get("SEED", random.randrange(10**6))); dice = random.Random(seed); say("seed", seed, WORK)
    first = now() // 1000
    for site in c.at:
        for _ in range(3): c.probe(site, 8, make_row=lambda: {"target": f"10.0.{random.randrange(12)}.1", "rtt_us": random.randrange(1000, 90000) if random.random() < .9 else None})
        c.probe(site, 1, "route_changes", lambda: {"prefix": net(random.randrange(250)), "kind": "withdraw"})
        for node in c.at[site][:2]:
            for query in QUERIES: c.watch(node, query, first)
    need(c.flowing(), "windows did not flow at first"); time.sleep(6); c.settled = now()
    for kind in sys.argv[1].split(","):
        began = now() // 1000
        episode(c, kind, dice)
        best = {}
        for (node, q), windows in c.seen.items():
            for w in list(windows):
                if w["window"] >= began and "." not in q: best[node[:3], q, w["window"]] = min(best.get((node[:3], q, w["window"]), 1e9), w["got"] - 1000 * w["window"] - 1000)
        if best: say("   worst", max(best.values()), max(best, key=best.get), "late:", sum(v > 2000 for v in best.values()), "of", len(best), dict(broken) or "")
        if "B6" in broken or os.path.exists("stop"): break
    check(c, first)
    verdict(1 if broken else 0, str(list(broken)))


if __name__ == "__main__":
    own_network()
    RETENTION = int(sys.argv[2]) if sys.argv[2:] else 0
    cluster = Cluster({"ams": 3, "nyc": 3, "tyo": 3}, LANTERNET + SQL, places=PLACES, **({"retention": f"{RETENTION}s"} if RETENTION else {}))
    if "upgrade" in sys.argv[1]: cluster.home = os.environ["RELEASE_0_4"]
    cluster.real_disks(); cluster.wide_area(); cluster.run(scenario)
