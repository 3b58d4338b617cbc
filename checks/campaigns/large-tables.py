#!/usr/bin/env python3
"""large-tables.py SEED ROUNDS [ROUTES]: large tables of three kinds, looked up by address in several slices, whose input expires, through drawn faults.

Routes change all the time, some of them late. Each round changes the slices or adds a reader, and strikes at once."""
import ipaddress, itertools, re
from rig import *

own_network()
draw, ids, ROUTES = random.Random(int(sys.argv[1])), itertools.count(1), int((sys.argv[3:] or [400_000])[0])
LOOKUP = "SELECT COUNT(*) AS n, SUM(t.v) AS s FROM m JOIN {} t ON LONGEST_MATCH(t.prefix, m.target)"
NEWEST = "(SELECT prefix, v FROM LATEST(TABLE {}, DESCRIPTOR(ts), DESCRIPTOR(prefix)) WHERE v % 5 > 0)"
TEXTS = {"latest": LOOKUP.format(NEWEST.format("plain")), "grouped": LOOKUP.format(NEWEST.format("by_second")), "keyed": LOOKUP.format("owners"),
         "whole": f"SELECT COUNT(*) AS n, SUM(v) AS s FROM {NEWEST.format('plain')}"}
BASE, address = 10 << 24, lambda n: socket.inet_ntoa(struct.pack(">I", n))
prefix = lambda n, bits: f"{address(n >> 32 - bits << 32 - bits)}/{bits}"
somewhere = lambda: BASE + 256 * random.choice([random.randrange(ROUTES), random.randrange(300) * (ROUTES // 300)]) + random.randrange(256)
route = lambda: {"prefix": prefix(somewhere(), random.choice([6, 12, 16, 20, 24, 24, 24, 25])), "v": next(ids)}
loaded, edits, late, wrong, consoles = [], [], [], [], []


def send_late():
    at, source = now() - random.choice([2000, 9000, 25_000]), f"late-{next(ids)}"
    batch = {"source": source, "from": at, "until": at + 1, "last": True, "rows": [{"ts": at, **route()}]}
    need(c.send(c.names("ams"), batch, 200, stream="r")[0] in (200, 422), "a late batch got no answer")

    def exported():
        status, text = c.call(random.choice(c.names("ams")), f"/v1/streams/r/batches?from={at // 1000}&to={this_window() - 2}&sealed=true")
        return status == 200 and next((line for line in map(json.loads, text.splitlines()) if line.get("source") == source and (not line["late_windows"] or "arrived" in line)), None)

    late.append((need(eventually(exported, 150, 1), "a late batch was not exported").get("arrived", at // 1000), batch["rows"][0]))


def edit():
    row, began = route(), this_window()
    status, reply = c.api("sql", f"INSERT INTO owners VALUES ('{row['prefix']}', {row['v']})", seconds=300, at=c.nodes)
    edits.append((began, need(status == 200 and reply["from_window"], f"a change got {status} {reply}"), row))


def check():
    last = this_window() - 2
    time.sleep(8)
    steps, pings, table, owners = collections.defaultdict(list, counted(changers)), counted(pingers), {}, {r["prefix"]: (0, -r["v"]) for r in initial[::4]}
    for window, row in loaded + late: steps[window].append(row)
    shown = [(x, {w["window"]: w["rows"] for w in list(x.windows)}) for x in consoles]

    def looked_up(w, held, passes):
        found = [next((-held[p][1] for bits in (25, 24, 20, 16, 12, 6) if (p := prefix(int(ipaddress.ip_address(r["target"])), bits)) in held and passes(held[p][1])), 0) for r in pings[w]]
        return [{"n": sum(map(bool, found)), "s": sum(found) or None}]

    count = total = compared = 0
    for w in range(min(steps), last):
        owners.update({row["prefix"]: (0, -row["v"]) for _, since, row in edits if since == w})
        maybe = collections.ChainMap({row["prefix"]: (0, -row["v"]) for began, since, row in edits if began <= w < since}, owners)  # An unanswered try may have counted.
        want = {"latest": [looked_up(w, table, lambda v: v % 5)], "keyed": [looked_up(w, held, bool) for held in (owners, maybe)], "whole": [[{"n": count, "s": total or None}]]}
        for x, windows in shown:
            compared += w in windows
            if w in windows and windows[w] not in (right := want.get(x.query.split("_")[0], want["latest"])): wrong.append((x.query, x.node, w, windows[w], right))
        for row in steps[w]:
            before = table.get(row["prefix"], (0, 0))
            after = table[row["prefix"]] = max(before, (row["ts"], -row["v"]))
            for sign, v in (-1, -before[1]), (1, -after[1]):
                if v % 5: count, total = count + sign, total + sign * v
    wrong.extend((x.query, "gap") for x, windows in shown if windows and list(windows) != list(range(min(windows), max(windows) + 1)))
    wrong.extend(("a sound probe is late", batch["source"], batch["until"]) for p in changers for batch, _, reply in p.sent[20:] if reply.get("late_windows"))
    say("  ", compared, "windows,", len(late), "late routes,", len(edits), "changes;", len(wrong), "wrong", *wrong[:3])


c = Cluster({"ams": 3, "fra": 3}, """CREATE STREAM m (ts TIMESTAMP NOT NULL, target INET NOT NULL);
    CREATE STREAM r (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, v BIGINT NOT NULL);
    CREATE TABLE owners (prefix CIDR PRIMARY KEY, v BIGINT);
    CREATE VIEW plain AS SELECT ts, prefix, v FROM r;
    CREATE VIEW by_second AS SELECT MAX(ts) AS ts, prefix, ARG_MAX(v, ts) AS v, COUNT(*) AS n FROM r GROUP BY prefix;
    """ + "".join(f"CREATE QUERY {name} AS {text};\n" for name, text in TEXTS.items()), retention="3m", heap="1500m", jit=True).form()
initial = [{"prefix": prefix(BASE + 256 * k, 24), "v": next(ids)} for k in range(ROUTES)]
for k in range(0, ROUTES, 20_000):
    at = now() + 5000
    rows = [{"ts": at, **row} for row in initial[k:k + 20_000]]
    status, reply = c.send(c.names("ams"), {"source": f"load-{k}", "from": at, "until": at + 1, "last": True, "rows": rows}, stream="r")
    need(status == 200 and not reply["late_windows"], f"the load got {status} {reply}")
    loaded += [(at // 1000, row) for row in rows]
    time.sleep(.4)
open("owners.csv", "w").write("prefix,v\n" + "".join(f"{r['prefix']},{r['v']}\n" for r in initial[::4]))
need(c.command("table", "load", "owners", "owners.csv").returncode == 0, "the table was not loaded")
changers = [Probe(c, c.names("ams"), f"r{n}", lambda: [route() for _ in range(10)], stream="r") for n in range(2)]
pingers = [Probe(c, c.names(site), site, lambda: [{"target": address(somewhere())} for _ in range(12)]) for site in c.at]
time.sleep(5)
consoles += [Console(c, node, name, this_window()) for name in TEXTS for node in ("ams-1", "fra-1")]
time.sleep(30)
in_background(send_late, .1)
in_background(edit, .5)
for turn in range(int(sys.argv[2])):
    fault, node = draw.choice(["kill", "empty", "empty", "all", "datagrams", "pause", "dead", "site"]), draw.choice(c.nodes)
    say("==", turn, fault, node, this_window())
    for name in draw.sample(list(TEXTS)[:3], 2):
        slices = draw.choice([1, 2, 3])
        say("  ", c.must("slices/" + name, {"stage": 2, "slices": slices}, "PUT"))
    name = draw.choice(list(TEXTS))
    status, reply = c.api("queries", f"CREATE QUERY {name}_{turn} AS {TEXTS[name]}")
    if status == 200: consoles.append(Console(c, draw.choice(c.nodes), f"{name}_{turn}"))
    else: say("   refused:", name, status, reply)
    time.sleep(draw.random() * 4)
    if fault in ("kill", "empty", "dead"): c.kill(node); c.wipe(*[node] * (fault == "empty")); time.sleep(40 * (fault == "dead")); c.form(node)
    if fault == "all": c.stop(); c.form()
    if fault == "pause": c.pause(node); time.sleep(12); c.resume(node)
    if fault in ("datagrams", "site"): c.cut(c.at["fra"] if fault == "site" else [node]); time.sleep(20); c.heal()
    for x in consoles:
        if not x.stopping and not x.flows(5 if wrong else 150): wrong.append((x.query, x.node, "stays at", x.last(), x.end, x.refusal))
    time.sleep(15)
    say("   most slices:", {r["query"]: r["slices"] for r in sorted(c.api("network")[1]["replicas"], key=lambda r: r["slices"])})
    check()
    if wrong: c.command("status"); break
    if status == 200: consoles[-1].stopping = True; c.api(f"queries/{name}_{turn}", method="DELETE")
    eventually(lambda: "history" not in str(c.problems()))
conclude(wrong[:3] or c.exited())
