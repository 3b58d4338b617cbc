#!/usr/bin/env python3
"""readers-through-faults.py [SEED [EPISODES]]: three levels of queries over queries on nine nodes, through drawn faults, suspensions and replacements.
Every node has a console for every query. The first level must follow from the receipts, and each reader from the windows that consoles got, marks included.
The model shares no code with Braid. Needs root. EVENTS narrows the draw."""
from rig import *
from rig import asking

own_network()
SEED, EPISODES = int((sys.argv[1:] or [random.randrange(10**6)])[0]), int((sys.argv[2:] or [14])[0])
EVENTS = os.environ.get("EVENTS", "kill pause wipe wipe-three unplug site-cut site-kill all-kill suspend suspend-cut suspend-dead replace replace-beside-fault new-reader").split()
HOP = "HOP(TABLE {}, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '{}' SECOND)".format
TEXTS = {"base": "AS SELECT site, k, COUNT(*) AS n, SUM(v) AS total, {tag} AS tag FROM m GROUP BY site, k",
         "rare": "AS SELECT k, SUM(v) AS total, {tag} AS tag FROM m GROUP BY k",
         "echo": "AS SELECT site, k, total, tag AS seen, {tag} AS tag FROM base",
         "hop": "AS SELECT site, SUM(n) AS n, SUM(total) AS total, SUM(tag) AS seen, {tag} AS tag FROM " + HOP("base", 5) + " GROUP BY site",
         "third": "AS SELECT COUNT(*) AS n, SUM(total) AS total, SUM(tag) AS seen, {tag} AS tag FROM " + HOP("hop", 3),
         "newest": "AS SELECT COUNT(*) AS n, SUM(total) AS total, {tag} AS tag FROM LATEST(TABLE rare, DESCRIPTOR(window_time), DESCRIPTOR(k))",
         "mixed": "AS SELECT m.site, COUNT(*) AS n, SUM(r.total) AS total, {tag} AS tag FROM m JOIN rare r ON m.k = r.k GROUP BY m.site",
         "paired": "AS SELECT b.site, SUM(b.total + h.total) AS total, {tag} AS tag FROM base b JOIN hop h ON b.site = h.site GROUP BY b.site",
         "waits": "WITH (allowed_lateness = '3 s') AS SELECT COUNT(*) AS n, SUM(total) AS total, {tag} AS tag FROM echo"}
READS = {"echo": [("base", 1)], "hop": [("base", 5)], "third": [("hop", 3)], "newest": [], "mixed": [("rare", 1)], "paired": [("base", 1), ("hop", 1)], "waits": [("echo", 1)]}
create = lambda name, kind, tag: f"CREATE OR REPLACE QUERY {name} {TEXTS[kind].format(tag=tag)};\n"
dice, kinds, tags, consoles, switches, wrong = random.Random(SEED), {name: name for name in TEXTS}, iter(range(1, 10**6)), [], collections.defaultdict(dict), {}
plain = lambda rows: sorted(json.dumps({k: v for k, v in row.items() if k != "tag"}, sort_keys=True) for row in rows)
total = lambda rows, column: sum(row[column] for row in rows) if rows else None
MARKS = ("rows", "partial", "left_out_sites", "missing_sources")


def grouped(rows, *key):
    groups = collections.defaultdict(list)
    for row in rows: groups[tuple(row[k] for k in key)].append(row)
    return groups.items()


def model(kind, w, event, got, raw):
    """A window's rows. It raises KeyError if no console has one of its inputs."""
    back = lambda name, n: [row for x in range(w - n + 1, w + 1) for row in got[name][x]["rows"]]
    sent = [{**row, "site": row["source"][0]} for row in raw[w]]
    counting = [row for row in sent if row["site"] not in event.get("left_out_sites", [])]
    if kind == "base": return [{"site": s, "k": k, "n": len(g), "total": total(g, "v")} for (s, k), g in grouped(counting, "site", "k")]
    if kind == "rare": return [{"k": k, "total": total(g, "v")} for (k,), g in grouped(counting, "k")]
    if kind == "echo": return [{"site": r["site"], "k": r["k"], "total": r["total"], "seen": r["tag"]} for r in back("base", 1)]
    if kind == "hop": return [{"site": s, "n": total(g, "n"), "total": total(g, "total"), "seen": total(g, "tag")} for (s,), g in grouped(back("base", 5), "site")]
    if kind == "third": return [{"n": len(g := back("hop", 3)), "total": total(g, "total"), "seen": total(g, "tag")}]
    if kind == "waits": return [{"n": len(g := back("echo", 1)), "total": total(g, "total")}]
    if kind == "newest":
        table = list({row["k"]: row for x in range(min(got["rare"]), w) for row in got["rare"][x]["rows"]}.values())
        return [{"n": len(table), "total": total(table, "total")}]
    if kind == "paired":
        hop = {row["site"]: row["total"] for row in back("hop", 1)}
        return [{"site": s, "total": sum(r["total"] + hop[s] for r in g)} for (s,), g in grouped(back("base", 1), "site")]
    # A site may be named only because the results lack it, while its own rows count again.
    sums, shown = {row["k"]: row["total"] for row in back("rare", 1)}, {row["site"] for row in event["rows"]}
    return [{"site": s, "n": len(g), "total": sum(sums[r["k"]] for r in g)} for (s,), g in grouped([r for r in sent if r["k"] in sums], "site")
            if s in shown or s not in event.get("left_out_sites", [])]


def judge(probes):
    last, got, judged = this_window() - 8, collections.defaultdict(dict), collections.Counter()
    def bad(*key, what):
        if key not in wrong and sum(k[:2] == key[:2] for k in wrong) < 3: say("WRONG", *key, str(what)[:700])
        wrong[key] = what
    for console in consoles:
        events = list(console.windows)
        if events and [e["window"] for e in events] != list(range(events[0]["window"], events[-1]["window"] + 1)): bad("order", console.query, console.node, what="")
        if console.end: bad("ended", console.query, console.node, what=console.end)
        for event in events:
            one = got[console.query].setdefault(event["window"], {**event, "node": console.node})
            if differs := [(m, one.get(m), event.get(m)) for m in MARKS if one.get(m) != event.get(m)]: bad("consoles differ", console.query, event["window"], what=(one["node"], console.node, differs))
    raw = counted(probes)
    for name, kind in kinds.items():
        for w, event in sorted(got[name].items()):
            if w > last: break
            try: expected = model(kind, w, event, got, raw)
            except KeyError: continue
            judged[name] += 1
            if plain(event["rows"]) != plain(expected) and not event.get("partial"): bad("rows", name, w, what=(event, expected))
            judged["partial"] += bool(event.get("partial"))
            tag = switches[name].get(max([x for x in switches[name] if x <= w], default=0), 0)
            if any(row["tag"] != tag for row in event["rows"]): bad("version", name, w, what=(tag, switches[name], event["rows"][:1]))
            if not READS.get(kind): continue
            inputs = [got[source][x] for source, n in READS[kind] for x in range(w - n + 1, w + 1)]
            lacking, named = {site for i in inputs for site in i.get("left_out_sites", [])}, set(event.get("left_out_sites", []))
            judged["with a site left out"] += bool(lacking)
            if lacking - named or (named != lacking and kind != "mixed"): bad("left_out_sites", name, w, what=(lacking, named))
            if any(i.get("partial") for i in inputs) and not event.get("partial"): bad("not partial", name, w, what=event)
            if event.get("partial") and w > min(got[name]) + 8: bad("partial", name, w, what=event)
            if event["missing_sources"] < max(i["missing_sources"] for i in inputs if i["window"] == w): bad("missing_sources", name, w, what=event)
    return got, judged


def change(c, name, kind, path="queries", at=None):
    tag = next(tags)
    status, reply = c.api(path, create(name, kind, tag), at=at, seconds=40)
    say("  ", name, "gets tag", tag, status, reply["queries"][0]["first_window"] if status == 200 else reply)
    if status == 200: switches[name][reply["queries"][0]["first_window"]] = tag
    return status == 200 and reply["queries"][0]["first_window"]


def happen(c, event):
    node, site = dice.choice(c.nodes), dice.choice("abc")
    others, pause = [n for n in c.nodes if n not in c.at[site]], lambda: time.sleep(dice.uniform(3, 12))
    victims = {"kill": [node], "wipe": [node], "wipe-three": [dice.choice(c.at[s]) for s in "abc"], "site-kill": c.at[site], "all-kill": c.nodes}.get(event)
    say(this_window(), event, victims or (site if "s" == event[0] else node))
    if victims:
        c.kill(*victims); pause()
        if "wipe" in event: c.wipe(*victims)
        c.start(*victims)
    elif event == "pause": c.pause(node); pause(); c.resume(node)
    elif event == "unplug": c.cut([node]); pause(); c.heal()
    elif event == "site-cut": c.cut(c.at[site]); pause(); c.heal()
    elif event.startswith("suspend"):
        if event == "suspend-cut": c.cut(c.at[site])
        if event == "suspend-dead": c.kill(*c.at[site])
        pause()
        say("  ", c.api(f"sites/{site}/suspend", "", at=others))
        for name in dice.sample(list(TEXTS), 2): change(c, name, name, at=others)
        pause()
        say("   behind by", {k.query: this_window() - k.last() for k in consoles if k.node == others[0]})
        c.heal(); c.start(*[n for n in c.nodes if n not in c.processes]); pause()
        say("  ", c.api(f"sites/{site}/resume", "", at=others)); time.sleep(10)
    elif event.startswith("replace"):
        if event != "replace": dice.choice([c.kill, lambda n: c.cut([n])])(node)
        for name in dice.sample(list(TEXTS), 5): change(c, name, name, at=[n for n in c.nodes if n != node]); time.sleep(dice.uniform(0, 2))
        c.heal(); c.start(*[n for n in c.nodes if n not in c.processes])
    else:
        c.kill(node); c.wipe(node); c.start(node)
        for kind in dice.sample(list(READS), 2):
            name = f"{kind}_{len(kinds)}"
            if first := change(c, name, kind, "queries?from=-25"):
                kinds[name] = kind
                consoles.extend(Console(c, n, name, first) for n in {node, *dice.sample(c.nodes, 2)})


def scenario(c):
    firsts = {name: change(c, name, name) for name in TEXTS}
    need(all(firsts.values()), "a query was refused")
    consoles.extend(Console(c, node, name, firsts[name]) for node in c.nodes for name in TEXTS)
    time.sleep(3)
    row = lambda: [{"k": int(random.paretovariate(.5)) % 500, "v": random.randrange(1000)}]
    probes = [Probe(c, c.at[site], f"{site}{i}", row, site=site) for site in "abc" for i in range(2)]
    time.sleep(10)
    for event in [e for _ in range(EPISODES) for e in dice.sample(EVENTS, len(EVENTS))][:EPISODES]:
        happen(c, event)
        need(c.ready(*c.nodes, seconds=150), "nodes are not ready")
        goal = this_window()
        if not eventually(lambda: all(k.last() >= goal for k in consoles), 90):
            judge(probes)
            bug(f"after {event} these are stuck: {[(k.node, k.query, k.last(), k.status, k.refusal, k.end) for k in consoles if k.last() < goal][:6]} {c.problems()}")
        need(eventually(lambda: not any("ingest-history-incomplete" in c.warnings(n) for n in c.nodes), 60, 1), "a history stays incomplete")
        got, judged = judge(probes)
        name, first = dice.choice(["hop", "third", "paired", "newest"]), goal - 40
        answer = asking.ask(c, dice.choice(c.nodes), f"SELECT SUM(total) AS t FROM {name} WHERE window_time >= to_timestamp({first}) AND window_time < to_timestamp({goal})", 30)
        expected = sum(r["total"] or 0 for w in range(first, goal) for r in got[name].get(w, {"rows": []})["rows"])
        if answer != (200, [{"t": expected}]): say("WRONG history", name, answer, expected); wrong["history", name, goal] = answer
    say(f"seed {SEED}: {sum(len(p.sent) for p in probes)} batches, {sum(len(k.windows) for k in consoles)} deliveries, judged {dict(judged)}", c.problems())
    conclude(dict(collections.Counter(key[:2] for key in wrong)))


Cluster({"a": 3, "b": 3, "c": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT);", retention=os.environ.get("RETENTION", "120s")).run(scenario)
