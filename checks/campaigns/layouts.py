#!/usr/bin/env python3
"""layouts.py SEED SECONDS [SITE:NODES,...]. Each round changes the layout or a query, and one node fails close to that.
It records probes, rivals, resends, large batches, one-offs, table changes and reads, exports, questions, consoles and replays, and checks the record.
SHARDS=1 divides the trios first. CLOCKS=1 keeps one node's clock wrong. RETENTION='60s' lets input expire, so that tables must follow their seats.
WAN=1 puts 40 ms between the sites, and all nodes on one machine. CHANGES and FAULTS list the kinds to draw from. RECORD names a file for the record.
Further changes are `suspend` and `site`. Further faults are `all`, `site`, `site-cut`, `power`, `full`, `frozen`, and any with `long-` before it.
Every node has its own machine, unless the run has real disks or adds a site. STORMS=1 lets faults overlap, power losses too. Probes may then be late, and all else must hold."""
import bisect, functools, itertools
from rig.layout import *

own_network()
dice, LENGTH = random.Random(int(sys.argv[1])), int(sys.argv[2])
SITES = {name: int(count) for name, count in (site.split(":") for site in (sys.argv[3:] or ["ams:6"])[0].split(","))}
SHARDS, CLOCKS, RETENTION, WAN, STORMS = map(os.environ.get, ("SHARDS", "CLOCKS", "RETENTION", "WAN", "STORMS"))
CHANGES = os.environ.get("CHANGES", "replace,replace,relist,relist,relist,trios,query,reader").split(",")
FAULTS = os.environ.get("FAULTS", "kill,stop,restart,wipe,old,pause,unplug,peers,udp,tcp,mute,link,senders").split(",")
DISKS = STORMS or {"power", "full", "frozen"} & set(FAULTS)
LATEST = "LATEST(TABLE kv, DESCRIPTOR(ts), DESCRIPTOR(k))"
FROM = {"plain": "s", "waits": "s", "hop": "HOP(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' SECOND)", "newest": LATEST,
        "days": "HOP(TABLE kv, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' DAY)"}
create = lambda name, tag=0: (f"CREATE OR REPLACE QUERY {name} WITH (retention = '1 d'" + ", allowed_lateness = '4 s'" * name.startswith("waits")
                              + f") AS SELECT COUNT(*) AS n, SUM(v) AS total, {tag} AS tag FROM {FROM[name.split('_')[0]]};\n")
SQL = """CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT, pad VARCHAR) WITH (retention = '1 d'); CREATE VIEW kv AS SELECT ts, k, v FROM s;
CREATE TABLE rules (k BIGINT PRIMARY KEY, v BIGINT); CREATE QUERY keyed AS SELECT k, v FROM rules;\n""" + "".join(map(create, FROM))
ids, batches, changes, reads, exports, answers, replays, events, consoles = itertools.count(1), [], [], [], [], [], [], [], []
counts, broken, over, OPEN = collections.Counter(), collections.defaultdict(list), threading.Event(), (0, 421, 429, 503)
audited, audited_to, refusals, suspended = [], {}, collections.Counter(), []
ended = threading.Event()
shuffled = lambda some: random.sample(some, len(some))
before = lambda moment: [(*what, f"+{moment - at} ms") for at, *what in events if at <= moment][-3:]


def rows(begin, until, count=3, **more):
    """Keys go out of use after 20 s, so a table has rows that only it remembers."""
    return [{"ts": random.randrange(begin, until), "k": begin // 20_000 * 20 + random.randrange(20), "v": next(ids), **more} for _ in range(count)]


def check(promise, held, *what):
    counts[promise] += 1
    if not held: broken[promise].append(what)
    return held


def note(*what):
    events.append((now(), *what)); say(now(), *what)


def offer(entry, node):
    batch, sent = entry["batch"], now()
    entry["offers"].append((node, sent))
    status, reply = c.post(node, {**batch, "rows": shuffled(batch["rows"])} if entry["kind"] in ("shuffled", "dated") else batch, timeout=8, headers=entry["headers"])
    if status not in OPEN: entry["answers"].append((status, reply, now(), node))
    elif status in (429, 503): refusals[status, reply.get("error", "")[:60]] += 1
    return status, reply


def deliver(site, kind, batch, order, patience, headers={}, at_once=1):
    batches.append(entry := dict(site=site, kind=kind, batch=batch, headers=headers, answers=[], offers=[]))
    for turn, node in enumerate(itertools.cycle(order)):
        thread, end = spawn(offer, entry, node), time.time() + (patience if turn < 12 else 2) * (turn + 1 >= at_once)
        while time.time() < end and not entry["answers"] and thread.is_alive(): thread.join(.05)
        if entry["answers"]: return entry
        if ended.is_set(): sys.exit()
        time.sleep(.25 * (turn >= len(order)))


def probe(site, index):
    nodes, home, until = c.at[site], index % len(c.at[site]), now() - 1
    kind, patience, headers = [("sticky", 1.5, {}), ("hedges", .2, {"Braid-Failover-Ms": "1000"})][index // 6]
    while True:
        begin, until = until, min(max(now(), until + 1), until + 200_000)
        entry = deliver(site, kind, {"source": f"{site}-{index}", "from": begin, "until": until, "rows": rows(begin, until)}, nodes[home:] + nodes[:home], patience, headers)
        if kind == "sticky": home = index % len(nodes) if random.random() < .05 else nodes.index(entry["answers"][0][3])
        time.sleep(max(0, until / 1000 + .3 - time.time()))


def namesake(site):
    """One of three probes that share a name, send on the same beat, and go on from `covered_until`."""
    until = now() - 1
    while True:
        time.sleep(.25 - time.time() % .25)
        if (end := now() - random.randrange(50)) <= until: continue
        status, reply, *_ = deliver(site, "rival", {"source": site + "-shared", "from": until, "until": end, "rows": rows(until, end)}, shuffled(c.at[site]), .5)["answers"][0]
        until = reply["covered_until"] if status == 409 else end


def odd_sender(site):
    while not over.wait(.25):
        kind, order, n = random.choice(["backlog", "shuffled", "rival", "rival", "keyed", "bare", "dated", "long", "large", "resend"]), shuffled(c.at[site]), next(ids)
        until = now() - random.choice([0, 500, random.randrange(6000), -random.randrange(8000)])
        padded = lambda: dict(count=8, pad=random.randbytes(20_000).hex()) if random.random() < (.2 if kind == "large" else .01) else {}
        span = lambda length=1200, back=0: {"source": f"o{n}", "from": until - back - length, "until": until - back, "last": True, "rows": rows(until - back - length, until - back, **padded())}
        if until - 16_000 < first * 1000: continue
        if kind == "keyed": deliver(site, kind, {"source": f"once-{n % 30}", "rows": [{"k": n % 20, "v": n}]}, order, 1, {"Idempotency-Key": str(n)}, 3)
        elif kind == "dated": deliver(site, kind, {"source": f"once-{n % 30}", "rows": span()["rows"]}, order, 1, at_once=3)
        elif kind == "bare":
            batches.append(entry := dict(site=site, kind=kind, batch={"source": f"once-{n % 30}", "rows": [{"k": n % 20, "v": n}]}, headers={}, answers=[], offers=[]))
            entry["unsaved"] = "nothing was saved" in str(offer(entry, order[0]))
        elif kind == "resend":
            for entry in random.sample(batches[-600:], 2) + [e for e in random.sample(batches, 20) if e["kind"] not in ("sticky", "hedges")]:
                most_age = 280_000 if entry["kind"] == "keyed" or not RETENTION else 25_000
                if entry["kind"] != "bare" and entry["answers"] and entry["offers"][0][1] > now() - most_age: offer(entry, random.choice(c.at[entry["site"]]))
        elif kind == "rival":
            for thread in [spawn(deliver, site, kind, span(1200, random.choice([0, 0, 700, 1400])), shuffled(order), 1) for _ in range(4)]: thread.join()
        else: deliver(site, kind, span(15_000 if kind == "long" else 1200), order, .5, at_once=random.choice([1, 3]))


def writer(number):
    """It has keys of its own, gives up on a change after 3 s, and goes on with the next."""
    while not over.wait(random.random() / 2):
        key, value = (this_window() - first) // 20 * 4 + number, random.choice([None, next(ids), next(ids)])
        changes.append(change := dict(key=key, value=value, sent=now(), status=0, node=random.choice(c.nodes)))
        deletion = random.choice([f"DELETE FROM rules WHERE k % 1000 = {key}", f"DELETE FROM rules WHERE k = {key}; DELETE FROM rules WHERE k = {key + 1000}"])
        status, reply = c.call(change["node"], "/v1/sql", text := f"INSERT INTO rules VALUES ({key}, {value}), ({key + 1000}, {value})" if value else deletion, 3)
        check("K9 a change is taken", status in (200, *OPEN), status, reply, before(now()))
        change.update(got=now(), window=status == 200 and reply["from_window"], status=status, text=text[:32])
        if status != 200: time.sleep(max(0, change["sent"] / 1000 + 1.5 - time.time()))


def export(node, a, b, more=""):
    status, text = c.call(node, f"/v1/streams/s/batches?from={a}&to={b}{more}", timeout=10)
    check("S14 an export is given or put off", status in (200, *OPEN), node, a, b, status, text, before(now()))
    lines = [json.loads(line) for line in text.splitlines()] if status == 200 else []
    for line in lines:
        for row in line.get("rows", []): row["pad"] = hash(row.get("pad"))
    return lines if status == 200 and not any("error" in line for line in lines) else None


def auditor(site):
    """Exports every window once, with its arrivals, before it can expire."""
    audited_to[site] = first - 3
    while True:
        a, b = audited_to[site] + 1, min(audited_to[site] + 10, this_window() - 3)
        if a <= b and (lines := export(random.choice(c.at[site]), a, b, "&sealed=true&arrivals=true")) is not None:
            for line, row in ((line, row) for line in lines for row in line["rows"]):
                at = line.get("arrived", 0) if row["ts"] // 1000 in line["late_windows"] else row["ts"] // 1000
                if a <= at <= b: audited.append({**row, "at": at, "site": site})
            audited_to[site] = b
        time.sleep(.3)


def reader(kind):
    while not over.wait({"table": .3, "question": 3}.get(kind, .7)):
        node, asked = random.choice(c.nodes), now()
        oldest = max(first, asked // 1000 - 45) if RETENTION and kind != "question" else first
        a = max(oldest, random.choice([asked // 1000 - 6, random.randint(oldest, asked // 1000)]))
        if kind == "table" and (got := c.call(node, "/v1/tables/rules/rows", timeout=8))[0] == 200: reads.append((node, asked, now(), got[1]["rows"]))
        if kind == "export" and (lines := export(node, a, b := a + random.choice([3, 15]), random.choice(["", "&sealed=true"]))):
            exports.append((node, asked, a, b, [(row["v"], row["ts"] // 1000 in line["late_windows"]) for line in lines for row in line["rows"]]))
        if kind == "question":
            got = c.call(node := random.choice(c.nodes[::3]), "/v1/select", f"SELECT v, late FROM s WHERE ts >= to_timestamp({a}) AND ts < to_timestamp({a + 7})")
            check("H8 a question is answered or put off", got[0] in (200, *OPEN), node, got)
            if got[0] == 200: answers.append((node, asked, a, min(a + 6, asked // 1000), [(row["v"], row["late"]) for row in got[1]["rows"]]))
        if kind == "replay":
            query = random.choice([*FROM, "keyed"])
            if found := c.windows_in_time(node, query, a, a + 3, 4): replays.append((node, query, a, [{**event, "got": now()} for event in found.values()]))


def change_something(site):
    """Returns the nodes that have a part in the change."""
    kind = dice.choice(CHANGES)
    groups = [trio["members"] for trio in trios(c).values() if trio["site"] == site and not trio.get("retired")]
    if kind == "query":
        name = dice.choice(list(FROM))
        spawn(lambda: note("replace", name, str(c.api("sql", create(name, next(ids))))[:120]))
    if kind == "reader": spawn(add_reader, f"newest_{next(ids)}")
    if kind == "suspend":
        site, order = (suspended.pop(), "resume") if suspended else (site, "suspend")
        suspended.extend([site] * (order == "suspend"))
        spawn(lambda: note(order, site, str(c.api(f"sites/{site}/{order}", {}))[:120]))
    if kind == "site" and "lon" not in c.at: return add_site("lon")
    if kind not in ("replace", "relist", "trios") or not groups: return c.nodes
    rest = [node for node in c.at[site] if node not in groups[0]]
    old, new = dice.choice(groups[0]), dice.choice(rest)
    for node in rest: c.api(f"nodes/{node}/undrain", {})
    if len(groups) > 1: kind, listed = "retire", [dice.choice(groups)]
    elif kind == "trios" and len(rest) > 2: listed = [groups[0], rest[:3]]
    else: listed = [[new if node == old else node for node in groups[0]]]
    reply = c.api(f"nodes/{old}/replace", {"with": new}) if kind == "replace" else c.api("sites", {**c.site(site), "ingest": listed})
    note(kind, groups, listed, reply[0] if reply[0] == 200 else str(reply)[:200])
    if reply[0] == 200 and kind in ("trios", "retire") and dice.random() < .7:
        window = eventually(lambda: min((t["next"]["window"] for t in trios(c).values() if t.get("next")), default=None), 25, .5)
        time.sleep(min(25, max(0, (window or 0) - time.time() - dice.choice([0, 1, 2, 12]))))
    return sorted({node for group in groups + listed for node in group})


def add_site(site):
    c.add_site(site); c.save()
    note("add", site, c.api("sites", c.site(site))[0])
    c.start(*c.at[site])
    need(c.ready(*c.at[site]), "the new site did not start")
    start_senders(site)
    for node in c.at[site]: copy_disk(node)
    consoles.extend(c.watch(c.at[site][0], query, this_window() - 20) for query in (*FROM, "keyed"))
    return c.at[site]


def start_senders(site):
    for index in range(12): spawn(probe, site, index)
    for _ in range(3): spawn(odd_sender, site); spawn(namesake, site)
    spawn(auditor, site)


def add_reader(name):
    note("create", name, str(reply := c.api("sql", create(name)))[:120])
    if reply[0] == 200 and (page := c.api("queries/" + name))[0] == 200: consoles.append(c.watch(random.choice(c.nodes), name, page[1]["first_window"]))


def cut_tcp(node):
    c.nft(f"table ip cut {{ chain o {{ type filter hook output priority -400;\nmeta skgid {c.ports[node]} tcp dport {c.peer_ports(c.nodes)} meta mark set 7\n}}\n"
          f"chain i {{ type filter hook input priority -400;\nmeta mark 7 drop\ntcp sport {c.peers[node]} drop\ntcp dport {c.peers[node]} drop\n}}\n}}\n")


def freeze(node):
    need(os.path.ismount(node), "the node has no disk of its own")
    at_end.append(lambda: subprocess.run(["fsfreeze", "-u", node], capture_output=True))
    subprocess.run(["fsfreeze", "-f", node], check=True)


def copy_disk(node):
    shutil.rmtree(node + ".old", ignore_errors=True)
    c.pause(node); subprocess.run(["cp", "-a", c.data(node), node + ".old"]); c.resume(node)


def ages():
    newest = lambda site: max((e["answers"][0][2] for e in batches[-400:] if e["site"] == site and e["answers"]), default=0)
    return {"receipt": now() - min(map(newest, c.at)), "change": now() - max((m["got"] for m in changes[-200:] if m["status"] == 200), default=0),
            **{name: now() - 1000 * max(k.last() for k in consoles if k.query == name) for name in ("plain", "newest", "days", "keyed")}}


def are_trios_whole():
    """Beside a fast clock, replicas never count as caught up."""
    pages = [c.api("ok-to-stop?nodes=" + node, seconds=10) for node in c.nodes]
    return all(status == 200 and all(CLOCKS and "replica" in reason for reason in page["reasons"]) for status, page in pages)


def strike(nodes):
    kind, node, seconds = dice.choice(FAULTS), dice.choice(nodes + [c.placer() or nodes[0]]), dice.choice([.5, 2, 4, 7, 13])
    victims = c.nodes if kind == "all" else c.at[node[:3]] if kind.startswith("site") else [node]
    if kind.startswith("long-"): kind, seconds = kind[5:], dice.uniform(30, 38)
    note(kind, node, seconds)
    if kind == "stop": c.processes[node].terminate(); c.processes.pop(node).wait()
    elif kind in ("kill", "restart", "wipe", "old", "all", "site"): c.kill(*victims)
    elif kind == "pause": c.pause(node)
    elif kind in ("unplug", "peers", "senders"): c.unplug([node], http=kind != "peers", peers=kind != "senders")
    elif kind == "power": c.lose_power([node])
    elif kind == "full": subprocess.run(f"fallocate -l 2G {node}/filler; cat /dev/zero >{node}/rest", shell=True, stderr=subprocess.DEVNULL)
    elif kind == "frozen": freeze(node)
    elif kind == "site-cut": c.cut(victims)
    elif kind == "tcp": cut_tcp(node)
    elif kind in ("udp", "mute", "link"): c.cut([node], [dice.choice([n for n in c.nodes if n != node])] if kind == "link" else None, kind != "mute")
    if kind in ("wipe", "old"): c.wipe(node)
    if kind == "old": subprocess.run(["cp", "-a", node + ".old", c.data(node)])
    if kind in ("restart", "wipe", "old") and dice.random() < .7: c.start(node)
    worst, end = collections.Counter(), time.time() + seconds
    while time.time() < end: time.sleep(.1); worst |= collections.Counter(ages())
    if kind == "full": subprocess.run(["rm", node + "/filler", node + "/rest"])
    if kind == "frozen": subprocess.run(["fsfreeze", "-u", node])
    c.heal(); c.start(*[n for n in victims if n not in c.processes]); c.resume(node)
    note("healed", {what: age for what, age in worst.items() if age > 5000})
    settle()


def storm():
    """Faults of up to three nodes overlap, and changes come among them. No disk is lost."""
    healers, end = {}, time.time() + dice.choice([15, 30, 70])
    while time.time() < end:
        node, kind = dice.choice(c.nodes), dice.choice(["kill", "power", "pause", "cut"])
        if dice.random() < .5:
            spawn(change_something, node[:3]).join(1)
            time.sleep(dice.random() ** 3)
        if node in healers or len(healers) >= dice.choice([2, 2, 3]):
            note("heal", node := dice.choice(list(healers))); healers.pop(node)()
        elif kind == "cut" and c.heal not in healers.values():
            note(kind, node, how := dice.choice(["udp", "peers", "unplug"]))
            c.cut([node]) if how == "udp" else c.unplug([node], http=how == "unplug")
            healers[node] = c.heal
        elif kind != "cut":
            note(kind, node)
            {"kill": c.kill, "pause": c.pause, "power": lambda node: c.lose_power([node])}[kind](node)
            healers[node] = functools.partial(c.resume if kind == "pause" else c.start, node)
        time.sleep(dice.choice([0, .3, 1, 2, 4, 12]))
    for heal in healers.values(): heal()
    note("healed")
    settle()


def settle():
    is_well = c.ready(*c.nodes, seconds=60) and eventually(lambda: max(ages().values()) < 4000 and not c.behind(9), 60) and eventually(are_trios_whole, 60, 1)
    if not check("B6 recovers", is_well and not c.exited(), before(now()), c.exited(), ages(), c.behind(9), c.ends):
        say("not well:", broken["B6 recovers"], [(k.node, k.query, k.status, k.refusal) for k in consoles if k.last() < this_window() - 9])
        for words in (["status"], ["why-stale"], ["site", "trios"], *(["ok-to-stop", node] for node in c.nodes)): c.command(*words)
    if dice.random() < .3: copy_disk(dice.choice(c.nodes))


def check_batches(last):
    saved, by_window, won, refused = {}, collections.defaultdict(list), collections.defaultdict(list), set()
    for row in list(audited): check("S3 S16 L2 a row counts once", saved.setdefault(row["v"], row) is row, row, saved[row["v"]], before(row["ts"]))
    record = [e for e in list(batches) if e["offers"] and e["offers"][0][1] < (last - 9) * 1000]
    for e in record:
        batch, good, bad = e["batch"], [a for a in e["answers"] if a[0] == 200], [a for a in e["answers"] if a[0] != 200]
        found, told = [saved.get(row["v"]) for row in batch["rows"]], (before(e["offers"][0][1]), e["kind"], {**batch, "rows": batch["rows"][0]["v"]}, e["answers"], e["offers"][:8])
        if e["kind"] != "bare": check("a batch gets an answer", e["answers"], *told)
        if bad or e.get("unsaved"): check("S11 a refusal saved nothing", not good and not any(found), *told); refused.add(batch["rows"][0]["v"])
        if bad: check("S3 only a rival is refused", (e["kind"], bad[0][0]) == ("rival", 409), *told)
        if not good: continue
        late, got = good[0][1]["late_windows"], good[0][2]
        won[batch["source"]] += [(batch["from"], batch["until"])] if e["kind"] == "rival" else []
        check("S3 receipts agree", all((a[1]["saved"], a[1]["late_windows"]) == (len(found), late) for a in good), *told)
        check("B4 S22 a batch is kept as receipted", all(kept and (kept["at"] != kept["ts"] // 1000) == (kept["ts"] // 1000 in late) and kept["pad"] == hash(row.get("pad"))
              and kept["ts"] == row.get("ts", kept["ts"]) for row, kept in zip(batch["rows"], found)), *told, found)
        if late: check("L2 arrives by its receipt", all(row["at"] <= got // 1000 for row in found if row and row["ts"] // 1000 in late), *told, found)
        if e["kind"] in ("keyed", "bare") + ("sticky", "hedges") * (not STORMS) and got > (first + 10) * 1000: check("S13 S15 never late", not late, *told)
        if e["kind"] in ("keyed", "bare") and found[0]: check("S15 a row gets the site's time", e["offers"][0][1] - 200 <= found[0]["ts"] <= got + 200, *told, found)
        for row in batch["rows"] if "ts" in batch["rows"][0] else filter(None, found): by_window[w := row["ts"] // 1000].append((e["site"], got, row["v"], w in late))
    for source, spans in won.items():
        if spans: check("S4 saved rivals don't overlap", all(a[1] <= b[0] for a, b in itertools.pairwise(sorted(spans))), source, spans)
    for e, answer in ((e, a) for e in record[:-200] for a in e["answers"] if a[0] == 409):
        spans, batch = won[e["batch"]["source"]], e["batch"]
        check("S4 a 409 names a saved rival", any(a < batch["until"] and batch["from"] < b for a, b in spans) and answer[1]["covered_until"] in [b for _, b in spans],
              before(answer[2]), {**batch, "rows": 0}, answer, spans)
    due = lambda asked, a, b, site: {(v, late) for w in range(a, b + 1) for at, got, v, late in by_window[w] if got < asked and site in (None, at)}
    for what, given in (("S14 an export", exports), ("H8 an answer", answers)):
        for node, asked, a, b, found in given:
            lacking = due(asked, a, b, node[:3] if given is exports else None) - set(found)
            check(what + " is whole", not lacking, node, asked, a, b, before(asked), len(found), len(lacking), [(late, saved.get(v)) for v, late in sorted(lacking)[:3]])
            strangers = [v for v, _ in found if v in refused or v not in saved and b < last - 9]
            check(what + " has only saved rows, once", len(set(found)) == len(found) and not strangers, node, asked, before(asked), strangers)


@functools.cache
def expected(kind, w, left_out):
    known = [row for row in in_order[bisect.bisect(times, 1000 * (w - 5)) * (kind in ("plain", "waits", "hop")):bisect.bisect(times, 1000 * w + 1000)] if row["site"] not in left_out]
    if kind == "newest": values = {row["k"]: row["v"] for row in known if row["at"] < w}.values()
    else:
        since, lateness = {"hop": w - 4, "days": 0}.get(kind, w), 4 * (kind == "waits")
        values = [row["v"] for row in known if since <= row["ts"] // 1000 <= w and row["at"] <= row["ts"] // 1000 + lateness]
    return len(values), sum(values) or None


def check_windows(last):
    shown, live = {}, [(k.node, k.query, k.first, list(k.windows)) for k in consoles]
    for k in consoles: check("B6 all windows come", k.last() >= last - 5, k.node, k.query, k.end, k.status)
    for node, query, start, windows in live + replays:
        check("B2 B5 windows come once and in order", [event["window"] for event in windows] == list(range(start, start + len(windows))), node, query)
        for event in (event for event in windows if event["window"] <= last - 5):
            w, got, core = event["window"], event["rows"], {k: v for k, v in event.items() if k not in ("got", "late")}
            check("B1 R6 consoles and replays agree", shown.setdefault((query, w), core) == core, node, event, shown[query, w], before(w * 1000))
            if query == "keyed": check_table("K10 a change counts from its window", got, lambda m: m["window"] <= w, lambda m: m["status"] != 200 and m["sent"] <= event["got"], w)
            else: check("B1 a window is exact", [(row["n"], row["total"]) for row in got] == [want := expected(query.split("_")[0], w, tuple(event.get("left_out_sites", ())))], node, query, event, want, before(w * 1000))


def check_table(promise, table, is_due, may_count, when):
    state = {row["k"]: row["v"] for row in table}
    for key, made in by_key.items():
        newest = next((m for m in reversed(made) if m["status"] == 200 and is_due(m)), dict(value=None, sent=0))
        held = state.get(key) == newest["value"] or state.get(key) in [m["value"] for m in made if m["sent"] > newest["sent"] and may_count(m)]
        undoer = not held and [m for m in made if m["status"] != 200 and m["value"] == state.get(key) and m["sent"] < newest["sent"]][-1:]
        check("K12 a change is whole", state.get(key) == state.get(key + 1000), when, key)
        check(promise, held or undoer, when, state.get(key), newest, held or before(newest["sent"]))
        check("K13 no later change is undone", not undoer, when, undoer, newest, held or before(newest["sent"]))


c = Cluster({site: dict(nodes=count, ingest=[[f"{site}-{k}" for k in (1, 2, 3)]]) for site, count in SITES.items()}, SQL, places=PLACES, **({"retention": RETENTION} if RETENTION else {}))
c.by_group = True
c.java += ROOM_FOR_SHARDS * bool(SHARDS)
if WAN: c.wide_area()
elif not DISKS and "site" not in CHANGES: on_machines(c, *([node] for node in c.nodes))
for node in c.nodes if CLOCKS else []: c.clock(node, 0)
if DISKS: c.real_disks()
c.form()
first, skewed = this_window(), c.nodes[0]
consoles += [c.watch(node, query, first) for query in (*FROM, "keyed") for node in random.sample(c.nodes, 3)]
for site in c.at: start_senders(site)
for number in range(4): spawn(writer, number)
for kind in ("table", "table", "export", "export", "question", "replay", "replay"): spawn(reader, kind)
time.sleep(12)
for node in c.nodes: copy_disk(node); time.sleep(1)
if SHARDS: c.flood_until_sharded()
while this_window() < first + LENGTH and "B6 recovers" not in broken:
    if CLOCKS and dice.random() < .5:
        c.clock(skewed, 0); note("clock mended", skewed); time.sleep(6)
        c.clock(skewed := dice.choice(c.nodes + [c.placer() or skewed]), offset := dice.choice([-3600, -40, -4, 4, 40, 3600, 200_000])); note("clock", skewed, offset); time.sleep(2)
    if STORMS: storm(); continue
    involved = change_something(dice.choice(list(c.at)))
    time.sleep(2 * dice.random() ** 3)
    strike(involved)
    time.sleep(dice.uniform(0, 3))
over.set()
time.sleep(20)
last, by_key = min(audited_to.values()), collections.defaultdict(list)
check("S14 exports keep up", last > this_window() - 15, last)
in_order = sorted(audited, key=lambda row: (row["ts"], -row["v"]))
times = [row["ts"] for row in in_order]
ended.set()
c.stop()
for change in changes: by_key[change["key"]].append(change)
check_batches(last)
check_windows(last)
for node, asked, got, table in reads: check_table("K11 a read has every acknowledged change", table, lambda m: m["got"] < asked, lambda m: m["sent"] <= got, (node, asked, got))
if path := os.environ.get("RECORD"): json.dump(dict(batches=list(batches), changes=changes, reads=reads, audited=audited, events=events), open(path, "w"))
say(f"{counts['B6 recovers']} rounds, {len(batches)} batches, {len(changes)} changes, {len(reads)} table reads, {len(exports)} exports, {len(answers)} answers, {len(replays)} replays")
print(*(line[:300] for line in c.logged("ERROR")[:10]), *refusals.most_common(), sep="\n")
for promise in sorted(counts):
    cases = broken.get(promise, [])
    print(f"  {len(cases):5} broken of {counts[promise]:6}  {promise}", *(f"\n        {str(case)[:1100]}" for case in cases[::max(1, len(cases) // 3)][:4]))
conclude(sorted(broken))
