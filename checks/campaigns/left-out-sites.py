#!/usr/bin/env python3
"""left-out-sites.py SEED [SECONDS [QUERIES [SITES]]] [orders] [rough] [long] [lonely]: sites go and return in overlapping outages, and flap, while placers die and queries are replaced.

Every window must come once and in order, be the same at all consoles, those at lost sites too, and equal the answer over the sites that it says it
counts. There are drawn queries, tables, a long window, stacked queries and a dashboard's question. With `orders`, an operator also suspends and resumes sites.
`rough` leaves little calm, and has only two regions, so that none loses its last site and most changes are made in place.
`long` has an outage that outlasts the retention. With `lonely`, three regions have one site each."""
from rig import *
from rig.drawn import *
from rig.judging import Recorder
from rig.wide import WideCluster

numbers = [int(word) for word in sys.argv[1:] if word.isdigit()]
SEED, SECONDS, QUERIES, SITES = numbers + [1, 200, 10, 5][len(numbers):]
LONG = "long" in sys.argv
GAPS = (1, 8) if "rough" in sys.argv else (6, 25)
draw, LEAVES = random.Random(SEED), "leave_out_after = '2 s'"


class Written:
    """`answer` takes the record, a window and the sites that it counts, and gives its rows, or None if the record can't tell."""

    options = []

    def __init__(self, sql, answer, option=LEAVES):
        self.sql, self.answer, self.option = sql, answer, option

    def text(self, name):
        return f"QUERY {name} " + f"WITH ({self.option}) " * bool(self.option) + f"AS {self.sql};\n"

    def judge(self, record, event, sites):
        if (wanted := self.answer(record, event, sites)) is None:
            return None
        return (got := [list(row.values()) for row in event["rows"]]) != wanted and f"{got}, not {wanted}"


def before(rows, w, sites):
    return [row for (site, second), its in rows.items() if site in sites and second < w for row in its]


def by_site(pairs):
    sums = collections.defaultdict(lambda: [0, 0])
    for site, value in pairs:
        sums[site] = [sums[site][0] + 1, sums[site][1] + value]
    return [[site, *sums[site]] for site in sorted(sums)]


def newest(record, event, sites):
    w, late = event["window"], before(record.late, event["window"], sites)
    if all(row["receipt"] // 1000 < w for row in late):
        return {row["n"] or 0: row for row in sorted(before(record.rows, w, sites) + late, key=lambda row: (-row["ts"], row["site"], row["k"] or 0), reverse=True)}


def table(record, event, sites):
    return None if (rows := newest(record, event, sites)) is None else by_site((row["site"], row["k"] or 0) for row in rows.values())


def looked_up(record, event, sites):
    if (rows := newest(record, event, sites)) is not None:
        return by_site((row["site"], rows[row["n"]]["k"] or 0) for site in sites for row in record.rows.get((site, event["window"]), []) if row["n"] in rows)


def seen_before(record, event, sites):
    """A join that each region finishes, with its own table."""
    w, late = event["window"], before(record.late, event["window"], sites)
    if all(row["receipt"] // 1000 < w for row in late):
        known = {(row["region"], row["n"] or 0) for row in before(record.rows, w, sites) + late}
        return by_site((row["region"], int((row["region"], row["n"]) in known)) for site in sites for row in record.rows.get((site, w), []))


def summed_table(record, event, sites):
    """It keeps the earlier rows of the sites that it names."""
    if "left_out_sites" not in event and not before(record.late, event["window"], sites):
        counts = collections.Counter((row["ts"] // 1000, row["n"] or 0) for row in before(record.rows, event["window"], sites))
        last = {key: count for (_, key), count in sorted(counts.items())}
        return [[len(last), sum(last.values()) or None]]


def hours(record, event, sites):
    return by_site((row["site"], row["n"] or 0) for row in before(record.rows, event["window"] + 1, sites)) if event["window"] % 5 == 4 else []


def totals(record, event, sites):
    return by_site((site, row["n"] or 0) for site in sites for row in record.rows.get((site, event["window"]), []))


def reader_of(name, seconds):
    def answer(record, event, sites):
        read = [record.copies.get(w, {}).get(name) for w in range(event["window"] - seconds + 1, event["window"] + 1)]
        if None not in read:
            read = list(map(json.loads, read))
            unnamed = {site for each in read for site in each.get("left_out_sites", [])} & set(sites)
            return [f"it names {unnamed}"] if unnamed else by_site((row["site"], row["total"]) for each in read for row in each["rows"])

    return Written(f"SELECT site, COUNT(*) AS n, SUM(total) AS total FROM HOP(TABLE {name}, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '{seconds}' SECOND) GROUP BY site", answer, "")


LATEST = "LATEST(TABLE slim, DESCRIPTOR(ts), DESCRIPTOR(id))"
VIEWS = """CREATE VIEW slim AS SELECT ts, COALESCE(n, 0) AS id, site, COALESCE(k, 0) AS v FROM m;
CREATE VIEW placed AS SELECT ts, region, COALESCE(n, 0) AS id FROM m;
CREATE VIEW sums AS SELECT THIS_SECOND() AS ts, id, COUNT(*) AS v FROM slim GROUP BY id;\n"""
first = {"totals": Written("SELECT site, COUNT(*) AS n, SUM(id) AS total FROM slim GROUP BY site", totals),
         "newest": Written(f"SELECT site, COUNT(*) AS n, SUM(v) AS total FROM {LATEST} GROUP BY site", table),
         "looked_up": Written(f"SELECT m.site, COUNT(*) AS n, SUM(l.v) AS total FROM m JOIN {LATEST} l ON l.id = m.n GROUP BY m.site", looked_up),
         "seen_before": Written("SELECT m.region, COUNT(*) AS n, COUNT(l.id) AS known FROM m LEFT JOIN LATEST(TABLE placed, DESCRIPTOR(ts), DESCRIPTOR(region, id)) l"
                                " ON l.region = m.region AND l.id = m.n GROUP BY m.region", seen_before),
         "summed": Written("SELECT COUNT(*) AS n, SUM(v) AS total FROM LATEST(TABLE sums, DESCRIPTOR(ts), DESCRIPTOR(id))", summed_table),
         "hours": Written("SELECT site, COUNT(*) AS n, SUM(id) AS total FROM HOP(TABLE slim, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '2' HOUR) GROUP BY site, window_end", hours),
         "reader": reader_of("totals", 4), "second_reader": reader_of("reader", 2), "waits": Query(draw),
         **{f"q{n}": Query(draw, [draw.choice([LEAVES] * 3 + ["leave_out_after = '6 s'"])]) for n in range(QUERIES)}}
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
        kind, seconds = r.choice(["cut", "cut", "power", "pause", "flap", "placer", "disk", "deaf", "mute", "node"] + ["order"] * 2 * ("orders" in sys.argv)), r.choice([2, 3, 5, 8, 15])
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
    out.add(site := names[3]), time.sleep(15), set_cut(site, True)
    time.sleep(130)
    need(eventually(lambda: out == {site} and (out.update(names) or True), 60, 0.01), "the other faults never paused")
    say("FAULT all nodes restart")
    c.stop(), c.start(*c.nodes), time.sleep(35), set_cut(site, False)
    need(c.ready(*c.nodes), "the cluster did not come back")
    out.clear()


def change_queries():
    r = random.Random(f"{SEED}/changes")
    while time.sleep(r.uniform(5, 20)) or time.time() < end:
        name = r.choice([*first, *[f"new{len(record.versions)}"] * 3])
        if isinstance(old := first.get(name), Written):
            record.apply({name: Written(old.sql + f" HAVING COUNT(*) > -{r.randrange(1, 10**6)}", old.answer, old.option)})
        else:
            record.apply({name: Query(r, [LEAVES] * (name != "waits"))})


def ask():
    """A dashboard's question, whose answer is judged by the windows that consoles got."""
    since, asked = max(this_window() - 20, record.versions["totals"][0][1]), this_window()
    status, reply = c.call(random.choice([node for site in names[:3] for node in c.at[site][:1]]), "/v1/select",
                           f"SELECT epoch_ms(window_time) / 1000 AS w, site, n, total FROM totals WHERE window_time >= to_timestamp({since})")
    record.tally[f"questions with {status}" + " and ends_at" * (status == 200 and "ends_at" in reply)] += 1
    if status == 200:
        answers.append((since, asked, reply))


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
in_background(lambda: time.time() < end and ask(), 1.5)
probes = [spawn(record.probe, random.Random(f"{SEED}/{site}/{n}"), site, f"{site}-{n}", 5, 0) for site in names for n in range(2)]
for thread in [spawn(outages, 0), spawn(long_outage) if LONG else spawn(outages, 1), spawn(change_queries)]:
    while thread.join(5) or thread.is_alive():
        record.restart_the_dead()
time.sleep(20)
judge_answers()
say("left out at the end:", {name: json.loads(events[-1][1]).get("left_out_sites") for (name, _), events in record.seen.items() if events})
if "orders" not in sys.argv and any(b"left_out_sites" in event[1] for (name, _), events in record.seen.items() if name == "waits" for event in events):
    record.wrong.append("a query left a site out without having asked to")
record.finish(probes)
