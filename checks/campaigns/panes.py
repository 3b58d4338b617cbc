#!/usr/bin/env python3
"""panes.py SEED SECONDS: windows of over an hour, whose input has expired and whose panes drop out, through drawn faults and operations.

The nodes first run an hour in the past, which needs libfaketime."""
import itertools
from rig import *
from rig import clients

own_network()
draw, seconds, ids = random.Random(int(sys.argv[1])), int(sys.argv[2]), itertools.count(1)
REGIONS, BACK, LATENESS = {"ams": "europe", "nyc": "america", "tyo": "asia"}, 3500, 12
Shape = collections.namedtuple("Shape", "size slide delay lateness every feeds grouped without", defaults=(1, 0, 0, 1, False, False, ""))
SHAPES = {"sliding": Shape(3720), "steps": Shape(3720, slide=10), "earlier": Shape(120, delay=3660), "whole_month": Shape(31 * 86400, feeds=True),
          "waits": Shape(3780, lateness=LATENESS), "of_sums": Shape(3720, grouped=True)}
versions, backlogs, suspended, inputs_from = [], [], set(), {}


def text(name, shape):
    versions.append((name, shape))
    span = lambda n: f"INTERVAL '{n}' SECOND"
    window = f"LAGGED(TABLE t, DESCRIPTOR(ts), {span(shape.size)}, {span(shape.delay)})" if shape.delay else f"HOP(TABLE t, DESCRIPTOR(ts), {span(shape.slide)}, {span(shape.size)})"
    options = ", ".join([f"allowed_lateness = '{shape.lateness} s'"] * bool(shape.lateness) + ["regional_feeds = 'always'"] * shape.feeds)
    kept = f"FROM m WHERE k % {shape.every} = 0" + f" AND site <> '{shape.without}'" * bool(shape.without)
    rows = f"SELECT THIS_SECOND() AS ts, o, COUNT(*) AS weight, SUM(k) AS k {kept} GROUP BY o" if shape.grouped else f"SELECT ts, o, 1 AS weight, k {kept}"
    return f"""CREATE OR REPLACE QUERY {name} {f"WITH ({options})" * bool(options)} AS WITH t AS ({rows})
        SELECT o, SUM(weight) AS n, SUM(k) AS s, {len(versions) - 1} AS version FROM {window} GROUP BY o;\n"""


def send_backlog():
    site, at = random.choice(list(REGIONS)), clients.now() - random.choice([3000, 25_000])
    if at < began: return
    batch = {"source": f"backlog-{next(ids)}", "site": site, "from": at, "until": at + 1, "last": True, "rows": [{"ts": at, "o": site, "k": next(ids)}]}
    backlogs.append(entry := {"row": batch["rows"][0], "sent": clients.now() // 1000, "arrived by": 1 << 60, "is late": False})
    status, reply = c.send(c.names(site), batch, 300, stream="m")
    if status == 200: entry.update({"is late": bool(reply["late_windows"]), "arrived by": (clients.now() if reply["late_windows"] else at) // 1000})


def bounds(shape, w):
    """The first window that counts, and the first that doesn't, by docs/sql.md."""
    if (w + 1) % shape.slide: return 0, 0
    end = w + 1 - shape.delay
    pane = shape.slide if shape.slide > 1 else 60 if shape.size + shape.delay <= 7200 else 3600
    return (end - shape.size) // pane * pane, end // pane * pane if shape.delay > 1 else end


def check():
    last, own, wrong, shown, total = this_window() - 5, counted(sources), [], {}, 0
    for x in consoles:
        name, _, region = x.query.partition(".")
        windows = [w for w in x.windows if w["window"] <= last]
        wrong += [(x.query, x.node, "gap", a["window"]) for a, b in zip(windows, windows[1:]) if b["window"] != a["window"] + 1]
        for w in windows:
            if shown.setdefault((x.query, w["window"]), w["rows"]) != w["rows"]: wrong.append((x.query, x.node, "consoles differ", w))
            total += 1
            shapes = [versions[w["rows"][0]["version"]][1]] if w["rows"] else [shape for query, shape in versions if query == name]
            faults = [differences(w, shape, region, own, inputs_from.get(name, 0)) for shape in shapes]
            if all(faults): wrong.append((x.query, x.node, faults[0], w))
    for _, group in itertools.groupby(wrong, lambda w: w[:2]):
        group = list(group)
        say("WRONG", len(group), group[0], "...", group[-1])
    say(total, "windows; behind:", behind())
    return wrong


def differences(w, shape, region, own, input_from):
    start, end = bounds(shape, w["window"])
    if w.get("partial"): start = max(start, input_from)
    got, found = {r["o"]: (r["n"], r["s"]) for r in w["rows"]}, []
    for site in set(REGIONS) - set(w.get("left_out_sites", ()) if shape.grouped else ()):
        is_read = site not in (*w.get("left_out_sites", ()), shape.without) and region in ("", REGIONS[site])
        counts = lambda r: is_read and r["o"] == site and r["k"] % shape.every == 0 and start <= r["ts"] // 1000 < end
        sure, perhaps = [r["k"] for rows in own.values() for r in rows if counts(r)], []
        for b in [b for b in backlogs if counts(b["row"])]:
            limit = b["row"]["ts"] // 1000 + shape.lateness
            if b["arrived by"] <= limit: sure.append(b["row"]["k"])
            elif not b["is late"] or b["sent"] <= limit + 1: perhaps.append(b["row"]["k"])
        n, s = got.get(site, (0, 0))
        if n < len(sure) or s - sum(sure) not in map(sum, itertools.combinations(perhaps, n - len(sure))): found.append((site, "has", n, s, "for", len(sure), sum(sure), perhaps))
    return found


def behind():
    return {f"{x.query}@{x.node}": (this_window() - x.last(), x.end, x.refusal) for x in consoles if this_window() - x.last() > LATENESS + 5}


def order(*words, **more):
    status, reply = c.api(*words, seconds=5, **more)
    say("  ", words[0], status, "" if status == 200 else str(reply)[:260])
    return status == 200


def may_stop(node):
    return all("serve the consoles at nyc" in reason for reason in c.api("ok-to-stop?nodes=" + node)[1].get("reasons", ["no answer"]))


def start_probes():
    return [Probe(c, c.names(s), f"{s}-{next(ids)}", lambda s=s: [{"o": s, "k": next(ids)}], period=.4, site=s) for s in REGIONS]


c = Cluster({"ams": dict(nodes=3), "nyc": dict(nodes=1, region="america"), "tyo": dict(nodes=1, region="asia", consoles=False)},
            "CREATE STREAM m (ts TIMESTAMP NOT NULL, o VARCHAR NOT NULL, k BIGINT NOT NULL);\n" + "".join(itertools.starmap(text, SHAPES.items())), ["m"], patience=5, retention="90s")
for node in c.nodes: c.clock(node, -BACK)
clients.now = lambda: now() - 1000 * BACK
c.form()
began, sources = clients.now(), start_probes()
while clients.now() < began + 130_000: send_backlog(); time.sleep(2)
for source in sources: source.stop()
c.stop(); c.environment.clear(); clients.now = now
c.form()
sources += start_probes()
in_background(send_backlog, 2)
consoles = [Console(c, node, query, this_window()) for node in ("ams-1", "nyc-1") for query in (*SHAPES, "whole_month.europe")]
need(all(x.flows(180) for x in consoles), "no windows")
end = time.time() + seconds
while time.time() < end:
    step = draw.choice(["site", "site", "same", "other", "copy", "slice", "restart", "empty", "empty", "all", "cut", "wait"])
    name, node, site = draw.choice(list(SHAPES)), draw.choice(c.nodes), draw.choice(["nyc", "tyo"])
    change = draw.choice([{"every": 2}, {"size": 3660 - SHAPES[name].delay + 60 * 3}, {"lateness": 5}, {"without": "tyo"}, {"slide": 20, "delay": 0, "size": 3720}])
    say("==", step, name, node, site, change)
    if step == "site" and order(f"sites/{site}/" + ("resume" if site in suspended else "suspend"), ""): suspended ^= {site}
    if step == "same": order("queries", text(name, SHAPES[name]))
    if step == "other": order("queries", text(name, SHAPES[name]._replace(**change)))
    if step == "copy" and order("queries", text(copy := f"{name}_{next(ids)}", SHAPES[name])):
        inputs_from[copy] = eventually(lambda: c.api("queries/" + copy)[1].get("tables_from_window"))
        consoles.append(Console(c, "ams-2", copy))
    if step == "slice": order("slices/" + name, {"stage": draw.choice([1, 2]), "slices": draw.choice([1, 2, 3])}, "PUT")
    if step in ("restart", "empty") and eventually(lambda: may_stop(node), 25, 2):
        c.kill(node); c.wipe(*[node] * (step == "empty")); c.form(node)
    if step == "all": c.stop(); c.form()
    if step == "cut": c.cut([node]); time.sleep(12); c.heal()
    time.sleep(20 if step == "wait" else draw.choice([1, 4, 8]))
    if c.exited(): bug(f"exited: {c.exited()}")
for site in suspended: order(f"sites/{site}/resume", "")
eventually(lambda: not behind() and not any(x.windows[-1].get("left_out_sites") for x in consoles), 180)
time.sleep(10)
c.command("status")
late = behind()
conclude(check() and "wrong windows" or late)
