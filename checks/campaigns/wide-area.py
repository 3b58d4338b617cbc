#!/usr/bin/env python3
"""wide-area.py SEED SECONDS: network faults between three regions, under load, with a checker that shares no code with Braid.

FAULTS names the faults to draw from, and AT_ONCE how many overlap (1). CHANGES=1 also replaces, splits and moves queries meanwhile.
ROWS is each site's rows a second (1,600), and KEYS their keys (20,000). ROOM caps every ocean link at that many times the busiest one's traffic.
SMALL_SITES=1 makes each trio borrow a member from another site. It prints each fault's delays, and exits with 1 for a wrong window, a gap, a crash or a stall.
Late windows don't change the exit status."""
from rig import *
from rig.wide import WideCluster

HOP = "HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '20' SECOND)"
TOTAL = "SELECT {v} AS v, COUNT(*) AS n, SUM(MOD(x * x + k, 1009)) AS s FROM "
BODIES = {
    "plain": TOTAL + "measurements",
    "keys": TOTAL + "(SELECT k, SUM(x) AS x FROM measurements GROUP BY k)",
    "hop": TOTAL + f"(SELECT k, SUM(x) AS x FROM {HOP} GROUP BY k)",
    "regional": TOTAL + f"(SELECT region, k, SUM(x) AS x FROM {HOP} GROUP BY region, k)",
    "newest": TOTAL + "LATEST(TABLE measurements, DESCRIPTOR(ts), DESCRIPTOR(k))",
    "sums": "WITH r AS (SELECT THIS_SECOND() AS ts, k, SUM(x) AS x FROM measurements GROUP BY k) " + TOTAL + "LATEST(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(k))",
    "listing": "SELECT {v} AS v, k AS n, MAX(x) AS s FROM measurements WHERE k < 2000 GROUP BY k",
}
SITES = {"ams": 3, "fra": dict(nodes=2, streams=[]), "nyc": 3, "chi": dict(nodes=1, streams=[], consoles=False),
         "tyo": 3, "bom": dict(nodes=1, streams=[], consoles=False)}
if os.environ.get("SMALL_SITES"):
    SITES = {"ams": 2, "fra": dict(nodes=2, streams=[]), "nyc": 2, "chi": SITES["chi"], "tyo": 2}
FAULTS = os.environ.get("FAULTS", "ocean oneway chain mtu loss narrow bloat flap slow mates udp tcp deaf mute nodemtu nodeloss uplink "
                                  "stub sitecut sitedeaf siteviewers siterelay kill wipe pause").split()
KEYS = int(os.environ.get("KEYS", 20000))
script = lambda query, v: f"CREATE OR REPLACE QUERY {query} AS {BODIES[query].format(v=v)};\n"
dice, broken = random.Random(int(sys.argv[1])), collections.defaultdict(list)
rows_of, covered, expected, first_copies = collections.defaultdict(list), {}, {}, {}
c = WideCluster(SITES, NUMBERS.replace(";", " WITH (grace = '3 s');") + "".join(script(query, 0) for query in BODIES), patience=5)


def bad(promise, *what):
    broken[promise].append(what)
    if len(broken[promise]) < 4:
        say("BROKEN", promise, str(what)[:700])


def probe(site, source):
    until, turn = now() - 1, 0
    covered[source], count = until, 0
    while True:
        begin, until, replies = until, min(max(now(), until + 1), until + 20_000), []
        rows = [{"ts": random.randrange(begin, until), "k": random.randrange(KEYS), "x": random.randrange(10**6)} for _ in range(count)]
        body, answered = json.dumps({"source": source, "site": site, "from": begin, "until": until, "rows": rows}), threading.Event()

        def offer(node, body=body, answered=answered, replies=replies):
            status, reply = c.post(node, body, "measurements", timeout=4, headers={"Braid-Failover-Ms": "1000"})
            if status not in (0, 429, 503):
                replies.append((status, reply))
                answered.set()

        while spawn(offer, trios[site][turn % 3]) and not answered.wait(0.25):
            turn += 1
        status, reply = replies[0]
        if status != 200 or rows and reply["late_windows"]:
            bad("S13", source, status, reply)
        for row in rows if status == 200 else []:
            if row["ts"] // 1000 not in reply["late_windows"]:
                rows_of[row["ts"] // 1000].append((row["ts"], PLACES[site][0], row["k"], row["x"]))
        covered[source], count = until, int(os.environ.get("ROWS", 1600)) // 8
        time.sleep(0.251 - time.time() % 0.25)


def compute(window):
    """Works out every query's rows, window by window, from the acknowledged rows."""
    total = lambda pairs: [(len(pairs), sum((x * x + k) % 1009 for k, x in pairs) if pairs else None)]
    hop, regional, newest, sums = {}, {}, {}, {}
    while True:
        eventually(lambda: min(covered.values()) >= (window + 1) * 1000, 10**6)
        rows, keys, highest = rows_of[window], collections.Counter(), {}
        for sign, some in ((1, rows), (-1, rows_of.pop(window - 20, []))):
            for _, region, k, x in some:
                for table, key in ((hop, (k,)), (regional, (k, region))):
                    n, s = table.pop(key, (0, 0))
                    if n + sign:
                        table[key] = n + sign, s + sign * x
        for _, _, k, x in rows:
            keys[k] += x
            if k < 2000:
                highest[k] = max(x, highest.get(k, 0))
        expected[window] = {"plain": total([row[2:] for row in rows]), "keys": total(keys.items()), "newest": total(newest.items()),
                            "sums": total(sums.items()), "listing": sorted(highest.items()),
                            **{name: total([(key[0], s) for key, (_, s) in table.items()]) for name, table in (("hop", hop), ("regional", regional))}}
        sums.update(keys)
        newest.update(row[2:] for row in sorted(rows, key=lambda row: (row[0], -row[3])))
        window += 1


def check(console):
    while console.checked < len(console.windows) and (event := console.windows[console.checked])["window"] in expected:
        where, rows = (console.node, console.query, event["window"]), event.pop("rows")
        if event["window"] != console.first + console.checked:
            bad("B5", *where)
        if [(row["n"], row["s"]) for row in rows] != expected[event["window"]][console.query]:
            bad("B1 " + console.query, *where, event, rows[:2], expected[event["window"]][console.query][:2])
        copy = rows[:1], {key: value for key, value in event.items() if key not in ("got", "late")}
        if first_copies.setdefault(where[1:], copy) != copy:
            bad("R6", *where, copy, first_copies[where[1:]])
        if event["late"] and event["got"] < event["window"] * 1000 + 3000:
            bad("R9", *where)
        console.checked += 1


def fault(kind, seconds, dice, victims):
    """Adds to `victims` the nodes whose consoles can't be on time. The caller heals the network."""
    regions = dice.sample(["europe", "america", "asia"], 3)
    a, b, third = map(c.region, regions)
    site = "fra" if kind in ("siteviewers", "siterelay") else dice.choice(["ams", "nyc", "tyo", "fra"])
    node, mate = dice.sample(c.at[site], 2)
    rest, end, level = c.others([node]), time.time() + seconds, dice.randrange(3)
    say("==", kind, *regions[:2], node, mate, "level", level, "for", seconds, "s from", this_window())
    if kind in ("kill", "wipe", "pause") and any(node in trio and victims & set(trio) for trio in trios.values()):
        return
    victims.update(c.at[site] if kind.startswith("site") else [node] * (kind in "udp deaf mute nodemtu nodeloss kill wipe pause".split()))
    match kind:
        case "ocean" | "oneway": c.cut(a, b, kind == "ocean")
        case "chain": c.cut(a, b + third[1:]); c.cut(b, third[:-1])
        case "mtu": c.drop(a, b, f"ip length > {[1400, 1200, 576][level]}", dice.random() < 0.5)
        case "loss": c.wan("loss", a, b, [10, 30, 60][level])
        case "narrow": c.wan("cap", a, b, [3, 1, 0.2][level])
        case "bloat": c.wan("cap", a, b, [3, 1, 0.2][level], 3000)
        case "slow": c.wan("delay", a, b, [300, 700, 1500][level], 50)
        case "mates": c.cut([node], [mate], level > 0)
        case "udp" | "tcp": c.drop([node], rest, "meta l4proto " + kind)
        case "deaf": c.cut(rest, [node], False)
        case "mute": c.cut([node], rest, False)
        case "nodemtu": c.drop(*([[node], rest] if level else [rest, [node]]), "ip length > 1400", level == 2)
        case "nodeloss": c.wan("loss", [node], rest, [10, 30, 60][level])
        case "uplink": c.cut([node], c.others(c.at[site]))
        case "sitecut": c.cut(c.at[site])
        case "siteviewers": c.cut(c.at["fra"])
        case "siterelay": c.cut(c.region("asia"), c.region("america")); time.sleep(6); c.cut(c.at["fra"])
        case "stub": c.cut(c.at[site], c.others(c.region(PLACES[site][0])))
        case "sitedeaf": c.cut(c.others(c.at[site]), c.at[site], False)
        case "kill" | "wipe": c.kill(node); c.wipe(*[node] * (kind == "wipe"))
        case "pause": c.pause(node)
    while kind == "flap" and time.time() < end:
        for verb in ("cut", "heal"):
            c.wan(verb, a, b)
            time.sleep(dice.uniform(0.2, 1 + level))
    time.sleep(max(0, end - time.time()))
    if kind in ("kill", "wipe", "pause"):
        (c.resume if kind == "pause" else c.start)(node)


def change(dice=random.Random(dice.random())):
    node, other, query, kind = *dice.sample(c.nodes, 2), dice.choice(list(BODIES)), dice.choice(["replace", "slice", "slice", "drain"])
    if kind == "replace":
        say("  replace", query, c.call(node, "/v1/queries", script(query, now() % 10**8))[0])
    elif kind == "slice":
        status, plan = c.call(node, f"/v1/queries/{query}/explain")
        for stage in plan["stages"] if status == 200 else []:
            if stage["splittable"]:
                order = {"stage": stage["stage"], "slices": dice.choice([1, 2, 3])}
                say("  slice", query, order, c.call(node, "/v1/slices/" + query, order, method="PUT")[0])
    else:
        say("  drain", other, c.call(node, f"/v1/nodes/{other}/drain", "")[0])
        time.sleep(8)
        c.api(f"nodes/{other}/undrain", "")


c.form()
first, trios = this_window(), {trio["site"]: trio["members"] for trio in c.must("trios")["trios"]}
for site in ("ams", "nyc", "tyo"):
    for k in range(2):
        spawn(probe, site, f"{site}-p{k}")
time.sleep(3)
spawn(compute, first - 1)
consoles = [c.watch(node, query, first + 3) for node in ("ams-1", "fra-2", "nyc-2", "tyo-2") for query in BODIES]
for console in consoles:
    console.checked = 0
need(c.flowing(), "no windows came")
time.sleep(10)
oceans = [(c.region(a), c.region(b)) for a in ("europe", "america", "asia") for b in ("europe", "america", "asia") if a != b]
before = [c.bytes_sent(*ocean) for ocean in oceans]
time.sleep(5)
mbit = [round((c.bytes_sent(*ocean) - earlier) * 8 / 5e6, 2) for ocean, earlier in zip(oceans, before)]
say("the oceans carry", mbit, "Mbit/s")
narrow_oceans = lambda: [c.wan("cap", *ocean, float(os.environ.get("ROOM", 0)) * max(mbit), both=False) for ocean in oceans]
narrow_oceans()
time.sleep(5)
changing, end = threading.Event(), time.time() + int(sys.argv[2])
if os.environ.get("CHANGES"):
    in_background(lambda: changing.wait() and change(), 3)
deck = []
while time.time() < end:
    began, victims, faults = this_window(), set(), []
    changing.set()
    for _ in range(int(os.environ.get("AT_ONCE", 1))):
        deck = deck or dice.sample(FAULTS, len(FAULTS))
        faults.append(spawn(fault, deck.pop(), dice.choice([3, 12, 25]) if faults else 16, random.Random(dice.random()), victims))
        time.sleep(dice.uniform(0.1, 6))
    for thread in faults:
        thread.join()
    c.heal()
    narrow_oceans()
    changing.clear()
    time.sleep(4)
    last = this_window()
    if not eventually(lambda: all(console.last() >= last for console in consoles), 60):
        bad("B6", c.behind(), c.ends)
        c.command("status")
        json.dump(c.api("network")[1], open(f"stuck-{last}.json", "w"))
    delays = [(event["got"] - event["window"] * 1000 - 1000, console.node, console.query, event["window"] - began)
              for console in consoles if console.node not in victims for event in list(console.windows) if event["window"] >= began]
    late = [delay for delay in delays if delay[0] > 2000]
    say(f"   late {len(late)} of {len(delays)}, worst", max(delays, default=None), *(sorted({x[k] for x in late}) for k in (1, 2, 3)), "load", int(os.getloadavg()[0]))
    for node, code in c.exited().items():
        bad("crash", node, code, c.log(node)[-600:])
        c.start(node)
    if not c.ready(*c.nodes, seconds=60):
        bad("not ready", c.problems())
    for console in consoles:
        check(console)
say("checked", sum(console.checked for console in consoles), "windows")
conclude({promise: len(cases) for promise, cases in broken.items()})
