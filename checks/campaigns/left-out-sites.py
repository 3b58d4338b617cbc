#!/usr/bin/env python3
"""left-out-sites.py SEED [SECONDS [QUERIES [SITES]]] [orders] [rough] [long] [mature] [lonely] [stacked] [pairs]: sites go and return in overlapping outages, and flap, while placers die and queries are replaced.

Every window must come once and in order, be the same at all consoles, those at lost sites too, and equal the answer over the sites that it says it
counts. There are drawn queries, tables, a long window, stacked queries and a dashboard's question. With `orders`, an operator also suspends and resumes sites.
`rough` leaves little calm, and has only two regions, so that none loses its last site and most changes are made in place.
`long` has an outage that outlasts the retention. With `mature` it begins after two minutes, when tables have checkpoints. No table may keep a gap. With `lonely`, three regions have one site each.
With `stacked`, the drawn queries read each other, up to five levels high, and disks are lost more often.
With `pairs`, a left-out console site is back for a moment, and is then cut off along with a second site."""
from rig import *
from rig.drawn import *
from rig.judging import Recorder
from rig.stacks import Layer, Reading, Top, drawn_stacks, redrawn
from rig.wide import WideCluster
from rig.written import *

numbers = [int(word) for word in sys.argv[1:] if word.isdigit()]
SEED, SECONDS, QUERIES, SITES = numbers + [1, 200, 10, 5][len(numbers):]
LONG, STACKED = "long" in sys.argv, "stacked" in sys.argv
GAPS = (1, 8) if "rough" in sys.argv else (6, 25)
draw = random.Random(SEED)
first = {**WRITTEN, "waits": Query(draw),
         **(drawn_stacks(draw, QUERIES, [LEAVES]) if STACKED else
            {f"q{n}": Query(draw, [draw.choice([LEAVES] * 3 + ["leave_out_after = '6 s'"])]) for n in range(QUERIES)})}
names = ["ams", "nyc", "fra", "chi", *(["lon", "tyo"][::1 if "rough" in sys.argv else -1]), "bom"][:SITES]
names = ["ams", "nyc", "fra", "tyo", "los"] if "lonely" in sys.argv else names
c = WideCluster({site: {"nodes": 3, "consoles": site in names[:3]} for site in names},
                STREAM.replace(" WITH (failover = '500 ms')", "") + VIEWS + "".join("CREATE " + query.text(name) for name, query in first.items()), heap="320m",
                **({"retention": "90s"} if LONG else {})).form()
record, out, cut, lock = Recorder(c, 3, replays=not LONG), set(), set(), threading.Lock()
for name, query in first.items():
    record.adopt(name, query)


def set_cut(site, is_cut):
    with lock:
        cut.add(site) if is_cut else cut.discard(site)
        if is_cut:
            c.cut(c.at[site])
        else:
            c.wan("heal", c.at[site], [node for node in c.others(c.at[site]) if node[:3] not in cut])


def outages(n):
    r = random.Random(f"{SEED}/outages/{n}")
    while time.sleep(r.uniform(*GAPS)) or time.time() < end:
        kind, seconds = r.choice(["cut", "cut", "power", "pause", "flap", "placer", "disk", "deaf", "mute", "node"] + ["order"] * 2 * ("orders" in sys.argv) + ["disk"] * 2 * STACKED), r.choice([2, 3, 5, 8, 15])
        placer = kind == "placer" and c.placer(r.choice(c.nodes))
        with lock:
            site = placer[:3] if placer else r.choice(names + names[3:])
            if site in out or kind == "placer" and not placer:
                continue
            out.add(site)
        say("FAULT", kind, placer or site, seconds)
        record.tally[kind] += 1
        nodes = [placer] if placer else [r.choice(c.at[site])] if kind == "node" else c.at[site]
        if kind in ("power", "placer"):
            c.kill(*nodes), time.sleep(seconds), c.start(*nodes)
            need(c.ready(*nodes), site + " did not come back")
        elif kind == "disk":
            node = r.choice(nodes)
            if (page := c.api("ok-to-stop?nodes=" + node, seconds=5))[0] == 200 and page[1].get("ok"):
                c.kill(node), c.wipe(node), c.start(node)
                record.tally["emptied disks"] += 1
                need(c.ready(node), node + " did not come back")
        elif kind in ("deaf", "mute"):
            with lock:
                c.cut(*[nodes, c.others(nodes)][::1 if kind == "mute" else -1], both=False)
            time.sleep(seconds), set_cut(site, False)
        elif kind in ("pause", "node"):
            c.pause(*nodes), time.sleep(seconds), c.resume(*nodes)
        elif kind == "order":
            if c.api(f"sites/{site}/suspend", "", seconds=10)[0] != 400:
                time.sleep(seconds)
                say("resumed:", site, str(c.api(f"sites/{site}/resume", "", seconds=100))[:100])
        else:
            for _ in range(4 if kind == "flap" else 1):
                set_cut(site, True), time.sleep(r.uniform(1.5, 5) if kind == "flap" else seconds), set_cut(site, False), time.sleep(r.uniform(0.3, 4))
        out.discard(site)


def long_outage():
    """It outlasts the retention, and every node restarts in it."""
    out.add(site := names[3]), time.sleep(140 if "mature" in sys.argv else 15), set_cut(site, True)
    time.sleep(130)
    need(eventually(lambda: out == {site} and (out.update(names) or True), 60, 0.01), "the other faults never paused")
    say("FAULT all nodes restart")
    c.stop(), c.start(*c.nodes), time.sleep(35), set_cut(site, False)
    need(c.ready(*c.nodes), "the cluster did not come back")
    out.clear()


def pairs():
    r = random.Random(f"{SEED}/pairs")
    while time.sleep(r.uniform(12, 20)) or time.time() < end:
        site = r.choice(names[:3])
        second, moment = r.choice([other for other in names if other != site]), r.uniform(0.2, 1)
        say(f"FAULT {site} is back for {moment:.1f} s, and goes again with {second}")
        record.tally["pairs"] += 1
        set_cut(site, True), time.sleep(r.uniform(5, 9)), set_cut(site, False), time.sleep(moment)
        c.cut(both := c.at[site] + c.at[second]), time.sleep(r.uniform(5, 10)), c.wan("heal", both, c.others(both))


def change_queries():
    r = random.Random(f"{SEED}/changes")
    while time.sleep(r.uniform(*(1, 6) if STACKED else (5, 20))) or time.time() < end:
        name = r.choice([*first, *[f"new{len(record.versions)}"] * 3])
        if isinstance(old := first.get(name), Written):
            record.apply({name: Written(old.sql + f" HAVING COUNT(*) > -{r.randrange(1, 10**6)}", old.answer, old.option)})
        elif isinstance(old, (Layer, Reading)):
            record.apply({name: redrawn(r, old)})
        elif STACKED and not old:
            record.apply({name: Top(r, r.choice([each for each in first if each.startswith("layer")]))})
        else:
            record.apply({name: Query(r, [LEAVES] * (name != "waits"))})


def ask():
    """A dashboard's question, whose answer is judged by the windows that consoles got."""
    since, asked = max(this_window() - 20, record.versions["totals"][0][1]), this_window()
    status, reply = c.call(node := random.choice([c.at[site][0] for site in names[:3]]), "/v1/select",
                           f"SELECT epoch_ms(window_time) / 1000 AS w, site, n, total FROM totals WHERE window_time >= to_timestamp({since})")
    record.tally[f"questions with {status}" + " and ends_at" * (status == 200 and "ends_at" in reply)] += 1
    if status == 200:
        answers.append((since, asked, {**reply, "node": node}))


def judge_answers():
    eventually(lambda: all(events and events[-1][0] > answers[-1][1] + 15 for (name, _), events in record.seen.items() if name == "totals") if answers else True, 40)
    shown = {w: json.loads(text) for (name, _), events in record.seen.items() if name == "totals" for w, text, _ in list(events)}
    for since, asked, reply in answers:
        got = sorted([int(row["w"]), row["site"], row["n"], row["total"]] for row in reply["rows"])
        until = reply["ends_at"]["totals"] // 1000 if "ends_at" in reply else max([asked - 1] + [row[0] + 1 for row in got])
        events = [shown[w] for w in range(since, until) if w in shown]
        wanted = [[event["window"], *row.values()] for event in events for row in event["rows"]]
        if got != wanted or {site for event in events for site in event.get("left_out_sites", [])} - set(reply.get("left_out_sites", [])):
            record.wrong.append(f"asked at {asked} about {since} on: { {k: v for k, v in reply.items() if k not in ('rows', 'columns')} } has {len(got)} rows, of {len(wanted)}; "
                                f"{[row for row in got + wanted if (row in got) != (row in wanted)][:4]}; {[event.get('left_out_sites') for event in events]}")


end, answers = time.time() + SECONDS, []
in_background(lambda: time.time() < end and spawn(ask), 1.5 - ("pairs" in sys.argv))
probes = [spawn(record.probe, random.Random(f"{SEED}/{site}/{n}"), site, f"{site}-{n}", 5, 0) for site in names for n in range(2)]
faults = [spawn(pairs)] if "pairs" in sys.argv else [spawn(outages, 0), spawn(long_outage) if LONG else spawn(outages, 1)]
for thread in [*faults, spawn(change_queries)]:
    while thread.join(5) or thread.is_alive():
        record.restart_the_dead()
time.sleep(20)
judge_answers()
say("left out at the end:", {name: json.loads(events[-1][1]).get("left_out_sites") for (name, _), events in record.seen.items() if events})
names_a_site = lambda: {name for (name, _), events in record.seen.items() if events and b"left_out_sites" in events[-1][1]}
if not eventually(lambda: not names_a_site(), 100):
    record.wrong.append(f"{names_a_site()} still lack a site's rows")
if "orders" not in sys.argv and any(b"left_out_sites" in event[1] for (name, _), events in record.seen.items() if name == "waits" for event in events):
    record.wrong.append("a query left a site out without having asked to")
for name, versions in record.versions.items():
    record.tally["replacements" + " of stacked queries" * isinstance(versions[0][0], (Layer, Reading))] += len(versions) - 1
record.finish(probes)
