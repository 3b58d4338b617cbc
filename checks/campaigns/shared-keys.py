#!/usr/bin/python3
"""shared-keys.py SEED SECONDS: nine nodes in three regions, with faults of nodes and of the network that overlap. It needs root and psycopg.

Admins and tenants race for the same keys, by HTTP and by PostgreSQL's protocol. Analysts create, replace and drop queries and tables.
It records those with probes, exports, questions and consoles, and checks the record. The checker shares no code with Braid.
NODE_FAULTS, NET_FAULTS and ORDERS list the kinds to draw from, or are empty. SINGLE=1 makes one fault at a time, and then no probe may be late.
RETENTION is the cluster's. RECORD names a file for the record."""
import itertools, pickle, re, traceback
import psycopg
from rig import *
from rig.wide import WideCluster

SEED, SECONDS, SINGLE = int(sys.argv[1]), int(sys.argv[2]), os.environ.get("SINGLE")
kinds = lambda name, usual: [kind for kind in os.environ.get(name, usual).split(",") if kind]
NODE_FAULTS = kinds("NODE_FAULTS", "kill,term,power,pause,stutter,wipe,old" + ",two,site,all,site-pause" * (not SINGLE))
NET_FAULTS = kinds("NET_FAULTS", "node,deaf,mute,udp,tcp,link,ocean,mtu" + ",site,site-deaf,site-mute,loss,flap,scatter" * (not SINGLE))
ORDERS = kinds("ORDERS", "" if SINGLE else "drain,slice,suspend")
TENANTS, GROUPS, NEVER = ["t0", "t1", "t2"], 3, 1 << 60
KEPT = "retention = '1 d'"
COUNT = "SELECT who, site, COUNT(*) AS n, SUM(v) AS s FROM s GROUP BY who, site"
HOP = "SELECT k % 4 AS g, COUNT(*) AS n, SUM(v) AS s, {} AS tag FROM HOP(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND) GROUP BY k % 4"
SQL = f"""CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT, who VARCHAR) WITH ({KEPT});
CREATE VIEW kv AS SELECT ts, k, v FROM s;
CREATE TABLE staff (who VARCHAR NOT NULL, k BIGINT, g BIGINT, v BIGINT, PRIMARY KEY (k));
CREATE TABLE own (who VARCHAR, k BIGINT, g BIGINT, v BIGINT, PRIMARY KEY (who, k)) WITH (tenant_column = 'who');
CREATE QUERY counts WITH ({KEPT}, tenant_column = 'who') AS {COUNT};
CREATE QUERY waits WITH (allowed_lateness = '5 s') AS {COUNT};
CREATE QUERY hasty WITH ({KEPT}, leave_out_after = '6 s') AS {HOP.format(0)};
CREATE QUERY hop WITH ({KEPT}) AS {HOP.format(0)};
CREATE QUERY newest AS SELECT k, v FROM LATEST(TABLE kv, DESCRIPTOR(ts), DESCRIPTOR(k));
CREATE QUERY of_staff AS SELECT who, k, g, v FROM staff;
CREATE QUERY of_own WITH ({KEPT}, tenant_column = 'who') AS SELECT who, k, g, v FROM own;
"""
TABLES, QUERIES = re.findall(r"CREATE TABLE (\w+)", SQL), re.findall(r"CREATE QUERY (\w+)", SQL)
ids, over, broken, tally, record = itertools.count(1), threading.Event(), collections.defaultdict(list), collections.Counter(), collections.defaultdict(list)
consoles, workers = [], []


def bad(promise, at, *what):
    broken[promise].append((time.strftime("%T", time.localtime(at / 1000)), at, *what))


def note(part, **entry):
    record[part].append(entry)
    return entry


def count(what, status, reply):
    tally[what, status, "" if status == 200 else re.sub(r"\d+|ams|nyc|tyo|staff", "#", str(reply))[:170]] += 1


def repeat(step, pause, *arguments):
    def loop():
        while not over.wait(pause * 2 * random.random()):
            try: step(*arguments)
            except Exception: bad("the script works", now(), traceback.format_exc()[-600:])
    workers.append(spawn(loop))


def deliver(site, habit, batch, at_once=1, headers={}):
    entry, done = note("batches", site=site, habit=habit, batch=batch, answers=[], sent=now()), threading.Event()

    def offer(node):
        status, reply = c.post(node, batch, timeout=5, headers=headers)
        if status not in (0, 429, 503): entry["answers"].append((status, reply, node, now())); done.set()

    for turn, node in enumerate(itertools.cycle(random.sample(c.at[site], 3))):
        spawn(offer, node)
        if turn + 1 >= at_once and done.wait(.4 if turn < 6 else 1): return entry


def span(source, begin, until, **more):
    rows = [{"ts": random.randrange(begin, until), "k": random.randrange(random.choice([30, 30, 600])), "v": next(ids), "who": random.choice(TENANTS)} for _ in range(4)]
    return {"source": source, "from": begin, "until": until, "rows": rows, **more}


def probe(site, number):
    until = now() - 1
    while True:
        begin, until = until, min(now(), until + 200_000)
        deliver(site, "probe", span(f"{site}-p{number}", begin, until), headers={"Braid-Failover-Ms": "1000"} if number % 2 else {})
        time.sleep(.25)


def odd_sender(site):
    until, source, habit = now() - random.choice([0, 700, random.randrange(9000)]), f"{site}-o{next(ids)}", random.choice(["backlog", "rival", "one-off"])
    batch = span(source, until - 1500, until, last=True)
    if habit == "one-off": batch = {"source": source, "rows": batch["rows"]}
    rival = habit == "rival" and spawn(deliver, site, habit, span(source, until - 1600, until - 100, last=True))
    deliver(site, habit, batch, random.choice([1, 3]))
    if rival: rival.join()


def resend():
    entry = random.choice(record["batches"][-1500:])
    status, reply = c.post(node := random.choice(c.at[entry["site"]]), {**entry["batch"], "rows": entry["batch"]["rows"][::-1]}, timeout=4)
    if status not in (0, 422, 429, 503): entry["answers"].append((status, reply, node, now()))


def export(node, reached):
    first, asked = reached[0] - 2, now()
    last = min(this_window() - 2, first + 20)
    status, text = c.call(node, f"/v1/streams/s/batches?from={first}&to={last}&sealed=true&arrivals=true", timeout=8)
    count("export", status, text)
    if status == 410: reached[0] = text["oldest_window"] + 3
    lines = list(map(json.loads, text.splitlines())) if status == 200 else [{"error": status}]
    if not any("error" in line for line in lines):
        note("exports", node=node, first=first, last=last, sent=asked, lines=lines)
        reached[0] = last + 1


def by_port(node, who, calls, seconds):
    """The status as HTTP would give it, and the outcome."""
    try:
        with psycopg.connect(host=c.address(node), user="x", password=tokens[who], autocommit=True, connect_timeout=3, row_factory=psycopg.rows.dict_row) as session:
            with socket.socket(fileno=os.dup(session.fileno())) as line:
                (timer := threading.Timer(seconds, line.shutdown, [socket.SHUT_RDWR])).start()
                try: return 200, calls(session)
                finally: timer.cancel()
    except psycopg.Error as error:
        return (503 if error.sqlstate else 0), f"{error.sqlstate} {error}" if error.sqlstate else ""


def select(node, who, text, how):
    if how == "port": return by_port(node, who, lambda session: session.execute(text).fetchall(), 20)
    status, reply = c.call(node, "/v1/select", text, 20, token=tokens[who])
    return status, reply["rows"] if status == 200 else reply


def ask():
    node, name, how = random.choice(asked_nodes), random.choice(["s", "s", "counts", "hop", "hasty", "of_own"]), random.choice(["select", "port"])
    who = random.choice([None, *TENANTS]) if name in ("counts", "of_own") else None
    first = max(began, random.choice([this_window() - 15, random.randrange(began, this_window())]))
    question(node, who, name, how, first, first + 30)


def question(node, who, name, how, first, end):
    columns, clock = ("v, site, late", "ts") if name == "s" else ("* EXCLUDE (window_time), epoch_ms(window_time) / 1000 AS w", "window_time")
    sent = now()
    status, rows = select(node, who, f"SELECT {columns} FROM {name} WHERE {clock} >= to_timestamp({first}) AND {clock} < to_timestamp({end})", how)
    count("question", status, rows)
    return status == 200 and note("answers", node=node, who=who, name=name, first=first, end=end, sent=sent, rows=rows)


def change(table):
    """A group is two rows, which every change writes or deletes together. It belongs to the tenant with its number."""
    g, v, node = random.randrange(GROUPS), next(ids), random.choice(c.nodes)
    who, kind = None if table == "staff" else random.choice([None, TENANTS[g], TENANTS[g]]), random.choice(["insert", "insert", "swap", "key", "condition"])
    inserts = [f"INSERT INTO {table} VALUES ('{TENANTS[g]}', {k}, {g}, {v})" for k in (g, g + 100)]
    by_condition = [f"DELETE FROM {table} WHERE g = {g}"]
    statements = {"insert": inserts, "swap": by_condition + inserts, "condition": by_condition,
                  "key": [f"DELETE FROM {table} WHERE k = {k}" + f" AND who = '{TENANTS[g]}'" * (table == "own") for k in (g, g + 100)]}[kind]
    how, patience = random.choice(["sql", "sql", "message", "transaction"] + ["rows"] * (kind == "insert")), random.choice([2, 4, 4, 25])
    entry = note("changes", table=table, g=g, value=v if kind in ("insert", "swap") else None, kind=kind, how=how, who=who, node=node, sent=now(), window=None, status=0, got=NEVER)

    def calls(session):
        for text in ["BEGIN", *statements] * (how == "transaction"): session.execute(text)
        entry["sent"], entry["left"] = now(), True
        session.execute("COMMIT" if how == "transaction" else ";".join(statements))

    if how == "sql": status, reply = c.call(node, "/v1/sql", ";".join(statements), patience, token=tokens[who])
    elif how == "rows": status, reply = c.call(node, f"/v1/tables/{table}/rows", json.dumps([dict(who=TENANTS[g], k=k, g=g, v=v) for k in (g, g + 100)]), patience, token=tokens[who])
    else:
        status, reply = by_port(node, who, calls, patience)
        if "left" not in entry: status = 499
    count("change", status, reply)
    entry.update(status=status, got=now(), said=str(reply)[:200] * (status != 200), window=reply["from_window"] if status == 200 and reply else None)


def read(table):
    who, how = None if table == "staff" else random.choice([None, *TENANTS]), random.choice(["rows", "rows", "rows", "pages", "select", "port"])
    node, sent = random.choice(c.nodes if how in ("rows", "pages") else asked_nodes), now()
    if how in ("rows", "pages"):
        page, rows = "first", []
        while page:
            status, reply = c.call(node, f"/v1/tables/{table}/rows" + f"?page={page}" * (how == "pages" and not who), timeout=5, token=tokens[who])
            page, rows = (reply.get("next_page"), rows + reply["rows"]) if status == 200 else (None, reply)
    else: status, rows = select(node, who, f"SELECT * FROM {table}", how)
    count("read", status, rows)
    if status == 200: note("reads", table=table, who=who, how=how, node=node, sent=sent, got=now(), rows=rows)


def statement(text):
    """Sends it until it is decided. Gives the node too, and whether any try was left open."""
    for turn in itertools.count():
        sent, (status, reply) = now(), c.call(node := random.choice(c.nodes), "/v1/sql", text, 40)
        count("statement", status, reply)
        note("statements", text=text[:45] + " " + "".join(re.findall(r"\d+ AS tag", text)), node=node, sent=sent, got=now(), status=status, said=str(reply)[:200])
        if status not in (0, 429, 503) or over.is_set(): return status, reply, node, turn > 0
        time.sleep(.5)


def define(name, how):
    version = note("versions", name=name, tag=next(ids), first=None, sent=now(), refused=False)
    status, reply, node, was_open = statement(f"CREATE {how} QUERY {name} WITH ({KEPT}) AS {HOP.format(version['tag'])}")
    version["refused"] = status not in (0, 200, 429, 503) and not was_open
    if status != 200: return
    version.update(first=reply["queries"][0]["first_window"], was_open=was_open)
    status, shown = c.call(node, "/v1/queries/" + name, timeout=3)
    if status == 404 or status == 200 and f"{version['tag']} AS tag" not in shown["sql"]: bad("O22 a node has what it confirms", now(), node, version, shown)
    return version["first"]


def short_lived_query():
    if first := define(name := f"brief_{next(ids)}", ""):
        watching = [Viewer(node, name, first) for node in random.sample(c.nodes, 2)]
        over.wait(8)
        c.api("queries/" + name, method="DELETE", at=c.nodes)
        over.wait(3)
        for viewer in watching: viewer.stopping = True


def short_lived_table():
    """A name that is used again must start empty, and keep its new row."""
    v = next(ids)
    if any(statement(text)[0] != 200 for text in ("DROP TABLE IF EXISTS again", "CREATE TABLE again (v BIGINT PRIMARY KEY)", f"INSERT INTO again VALUES ({v})")): return
    for node in random.sample(c.nodes, 4):
        status, reply = c.call(node, "/v1/tables/again/rows", timeout=4)
        count("new table", status, reply)
        if status == 200 and reply["rows"] != [{"v": v}]: bad("K11 a new table has just its rows", now(), node, v, reply)


class Viewer(Console):
    def __init__(self, node, query, first, who=None):
        self.who, self.others = who, []
        consoles.append(self)
        super().__init__(self, node, query, first)

    def request(self, node, path):
        return c.request(node, path, token=tokens[self.who])

    def take(self, kind, data):
        super().take(kind, data)
        if kind == "end" or kind == "refusal" and data[0] not in (429, 503): self.others.append((now(), data))


def replay():
    viewer = Viewer(random.choice(c.nodes), random.choice(QUERIES), max(began, this_window() - random.randrange(30)))
    over.wait(4)
    viewer.stopping = True


def is_whole():
    page = c.status(random.choice(c.nodes))
    return page.get("from_placer") and not re.search("history-(in|lost)|merging", json.dumps(page)) and not any("history" in w for n in c.nodes for w in c.warnings(n))


def node_fault(dice):
    kind, seconds = dice.choice(NODE_FAULTS), dice.choice([.5, 1.5, 3, 6, 13])
    status, reply = c.call(random.choice(c.nodes), "/v1/nodes", timeout=5)
    likely = [n["name"] for n in reply["nodes"] if "_tables" in n["trios"] or n["name"] == reply["placer"]] if status == 200 else []
    node = dice.choice(c.nodes + 3 * likely)
    victims = c.at[node[:3]] if "site" in kind else c.nodes if kind == "all" else list({node, dice.choice(likely or c.nodes)}) if kind == "two" else [node]
    if kind in ("wipe", "old") and not eventually(is_whole, 25, 1): return
    if kind == "old":
        c.pause(node); subprocess.run(["cp", "-a", c.data(node), "old"]); c.resume(node); time.sleep(12)
    say("==", kind, victims, seconds); note("faults", kind=kind, victims=victims, at=now(), seconds=seconds)
    if "pause" in kind: c.pause(*victims); time.sleep(seconds); c.resume(*victims)
    elif kind == "stutter":
        for _ in range(8): c.pause(node); time.sleep(dice.uniform(.3, 1.9)); c.resume(node); time.sleep(dice.uniform(.02, .5))
    else:
        if kind == "term": c.processes[node].terminate(); c.processes[node].wait(60)
        if kind in ("kill", "term"): c.kill(node)
        else: c.lose_power(victims)
        if kind in ("wipe", "old"): c.wipe(node)
        if kind == "old": shutil.move("old", c.data(node)); subprocess.run(["sync", "-f", node])
        time.sleep(seconds); c.start(*victims)
    if not c.ready(*c.nodes, seconds=100): bad("O1 nodes come back", now(), kind, victims, c.exited(), c.problems()); over.set()
    if kind in ("wipe", "old"): eventually(is_whole, 40, 1)


def net_fault(dice):
    kind, seconds, node = dice.choice(NET_FAULTS), dice.choice([1, 3, 6, 12, 18]), dice.choice(c.nodes)
    some = c.at[node[:3]] if "site" in kind or kind in ("ocean", "loss") else [node]
    rest = c.others(some)
    say("--", kind, some, seconds); note("faults", kind="net " + kind, victims=some, at=now(), seconds=seconds)
    if "deaf" in kind: c.cut(rest, some, both=False)
    elif kind in ("udp", "tcp"): c.drop(*dice.sample([some, rest], 2), "meta l4proto " + kind, both=dice.random() < .5)
    elif kind == "mtu": c.drop(some, rest, "meta length > 700")
    elif kind == "link": c.cut(some, [dice.choice([n for n in c.at[node[:3]] if n != node])], both=dice.random() < .5)
    elif kind == "ocean": c.cut(some, c.at[dice.choice(rest)[:3]], both=dice.random() < .5)
    elif kind == "loss": c.wan("loss", some, rest, 30)
    elif kind == "scatter":
        for n in c.nodes: c.cut([n], dice.sample(c.others([n]), 5), both=False)
    elif kind == "flap":
        for _ in range(6): c.cut(some); time.sleep(dice.uniform(.3, 2)); c.wan("heal", some, rest); time.sleep(dice.uniform(.1, .7))
    else: c.cut(some, both="mute" not in kind)
    time.sleep(seconds * (kind != "flap")); c.heal()


def order(dice):
    kind, node = dice.choice(ORDERS), dice.choice(c.nodes)
    steps = {"drain": [(f"nodes/{node}/{verb}", "") for verb in ("drain", "undrain")], "suspend": [(f"sites/{node[:3]}/{verb}", "") for verb in ("suspend", "resume")],
             "slice": [("slices/" + dice.choice(QUERIES), {"stage": dice.choice([1, 2]), "slices": dice.choice([1, 2, 3])}, "PUT")]}[kind]
    for step, patience in zip(steps, (0, 150)):
        say("  ", step[0], str(c.api(*step, seconds=patience, at=c.nodes))[:130]); over.wait(12)


def check_batches():
    """Gives the saved rows, each with its site and window of arrival."""
    saved, lines, winners = [], {}, collections.Counter()
    for got in record["exports"]:
        got["has"] = collections.Counter(row["v"] for line in got["lines"] for row in line["rows"])
        if max(got["has"].values(), default=0) > 1: bad("S14 exported once", got["sent"], got["node"])
        for line in got["lines"]:
            for row in line["rows"]:
                known = lines.setdefault(row["v"], line)
                if {**line, **known} != {**known, **line}: bad("L2 exports agree", got["sent"], got["node"], known, line)
                if "arrived" in line: lines[row["v"]] = line
    for entry in list(record["batches"]):
        batch, answers = entry["batch"], entry["answers"]
        if not answers: continue
        (status, receipt, _, at), line = answers[0], lines.get(batch["rows"][0]["v"])
        if len({(a[0], a[1].get("saved"), str(a[1].get("late_windows"))) for a in answers}) > 1: bad("S3 same receipt", at, entry)
        if status != 200:
            if line or (entry["habit"], status) != ("rival", 409): bad("S11 a refusal is just, and saves nothing", at, entry, line)
            continue
        winners[batch["source"]] += entry["habit"] == "rival"
        if winners[batch["source"]] > 1: bad("S4 one rival", at, entry)
        if SINGLE and entry["habit"] == "probe" and receipt["late_windows"] and batch["from"] > began * 1000 + 9000: bad("S13 no sound probe is late", at, entry)
        by_v = lambda rows: sorted(rows, key=lambda row: row["v"])
        if line and (by_v(line["rows"]), line["late_windows"]) != (by_v(batch["rows"]), receipt["late_windows"]): bad("S22 exported as receipted", at, entry, line)
        if line and line.get("arrived", 0) > at // 1000: bad("L2 arrives by its receipt", at, entry, line)
        for row in batch["rows"]:
            late = (w := row["ts"] // 1000) in receipt["late_windows"]
            saved.append({**row, "w": w, "site": entry["site"], "late": late, "arrived": (line or {}).get("arrived", at // 1000) if late else w, "at": at})
            if late and "arrived" not in (line or {}): tally["late rows in no export", 0, ""] += 1; saved[-1]["unsure"] = True
    by_window = collections.defaultdict(list)
    for row in saved: by_window[row["w"]].append(row)
    for got in record["exports"]:
        lacks = [r for w in range(got["first"], got["last"] + 1) for r in by_window[w] if r["site"] == got["node"][:3] and (r["at"] < got["sent"] or not r["late"]) and r["v"] not in got["has"]]
        if lacks: bad("S14 exports lack nothing", got["sent"], got["node"], len(lacks), lacks[0])
    return by_window


def check_windows(rows_of, last):
    """Gives each query's events by window."""
    events, bag = collections.defaultdict(dict), lambda rows: sorted(tuple(sorted(row.items())) for row in rows)
    for viewer in sorted(consoles, key=lambda viewer: bool(viewer.who)):
        name, got = (viewer.node, viewer.query, viewer.who), list(viewer.windows)
        if [e["window"] for e in got] != list(range(viewer.first, viewer.first + len(got))): bad("B5 once and in order", viewer.first * 1000, name)
        if not viewer.stopping and (viewer.last() < last or viewer.others): bad("B6 all windows come", viewer.last() * 1000, name, viewer.others[:1], viewer.status)
        for event in got:
            w = event["window"]; tally["windows", 200, ""] += 1
            known, delay = events[viewer.query].setdefault(w, event) if not viewer.who else events[viewer.query].get(w, event), event["got"] - (w + 1) * 1000 - event.get("allowed_lateness_ms", 0)
            want = {**known, "rows": [row for row in known["rows"] if viewer.who in (None, row.get("who"))]}
            if odd := [key for key in ("rows", "partial", "left_out_sites", "missing_sources") if event.get(key) != want.get(key)]: bad("R6 consoles agree, and N1", w * 1000, name, odd, str(event)[:300], str(want)[:300])
            if event["late"] and delay < 1995 or not event["late"] and delay > 3000 and not any(viewer.node in f["victims"] and abs(f["at"] - w * 1000) < 20_000 for f in record["faults"]): bad("R9 late", w * 1000, name, delay)
            if not viewer.stopping and not viewer.who and w > began + 10: tally["live windows", "late" if event["late"] else "on time", ""] += 1
    by_key = collections.defaultdict(list)
    for row in sorted((r for rows in rows_of.values() for r in rows), key=lambda r: (-r["ts"], r["v"])): by_key[row["k"]].append(row)
    for query, found in events.items():
        versions = [v for v in record["versions"] if v["name"] == query]
        for w, event in found.items():
            if w > last or query.startswith("of_"): continue
            out, groups, got = event.get("left_out_sites", []), collections.defaultdict(list), event["rows"]
            tally["exact windows", "with sites left out" * bool(out), ""] += 1
            if query == "newest":
                unsure = {k for k, rows in by_key.items() if any("unsure" in r for r in rows)} if tally["late rows in no export", 0, ""] else ()
                want = [dict(k=k, v=r["v"]) for k, rows in by_key.items() if k not in unsure and (r := next((r for r in rows if max(r["w"], r["arrived"]) < w and r["site"] not in out), None))]
                got = [row for row in got if row["k"] not in unsure]
            elif query in ("counts", "waits"):
                if query == "waits" and any("unsure" in r for r in rows_of[w]): continue
                for r in rows_of[w]:
                    if r["site"] not in out and (not r["late"] or query == "waits" and r["arrived"] <= w + 5): groups[r["who"], r["site"]].append(r["v"])
                want = [dict(who=who, site=site, n=len(g), s=sum(g)) for (who, site), g in groups.items()]
            else:
                if event.get("partial"):
                    if w > min(found) + 10: bad("K6 keeps its past", w * 1000, query)
                    continue
                due, tag = max((v["tag"] for v in versions if v["first"] and v["first"] <= w), default=0), got[0]["tag"] if got else None
                if got and tag != due and not any(v["tag"] == tag > due and not v["refused"] and v.get("was_open", True) for v in versions): bad("Q6 switches at first_window", w * 1000, query, tag, due, [v for v in versions if v["tag"] in (tag, due)])
                for r in (r for x in range(w - 9, w + 1) for r in rows_of[x] if not r["late"] and r["site"] not in out): groups[r["k"] % 4].append(r["v"])
                want = [dict(g=k, n=len(g), s=sum(g), tag=tag) for k, g in groups.items()]
            if bag(got) != bag(want): bad("B1 exact " + query, w * 1000, out, [r for r in got if r not in want][:2], [r for r in want if r not in got][:2])
    for answer in record["answers"]:
        about, got, windows = {k: v for k, v in answer.items() if k != "rows"}, collections.defaultdict(list), range(answer["first"], min(answer["end"], last))
        if answer["name"] == "s":
            has = {(r["v"], r["site"], r["late"]) for r in answer["rows"]}
            known = {(r["v"], r["site"], r["late"]): r for w in range(answer["first"], answer["end"]) for r in rows_of[w]}
            lacks = [r for key, r in known.items() if r["at"] < answer["sent"] and key not in has]
            if lacks or len(has) != len(answer["rows"]) or has - set(known): bad("H8 raw rows", answer["sent"], about, len(lacks), lacks[:2], len(answer["rows"]) - len(has), list(has - set(known))[:3])
            continue
        for row in answer["rows"]: got[row["w"]].append({k: v for k, v in row.items() if k != "w" and not k.startswith("window_")})
        for w in windows:
            if w not in events[answer["name"]] or w >= answer["sent"] // 1000 and w not in got: continue
            want = [row for row in events[answer["name"]][w]["rows"] if answer["who"] in (None, row.get("who"))]
            if bag(got[w]) != bag(want): bad("H7 kept results", answer["sent"], about, w, got[w][:2], want[:2]); break
    return events


def check_tables(events):
    """A value may be seen unless a change that surely came after its own had taken effect."""
    changes = collections.defaultdict(lambda: [dict(value=None, sent=0, got=0, status=200, window=0, over=0)])
    for x in record["changes"]:
        x["over"] = x["got"] if x["status"] == 200 else x["sent"] + 1300
        if x["status"] in (0, 200, 503) and not re.search("nothing was changed|was not changed", x.get("said", "")): changes[x["table"], x["g"]].append(x)

    def values(table, rows, who, at, about):
        if any(who not in (None, row["who"]) for row in rows): bad("N1 only its own rows", at, about, rows)
        for g in range(GROUPS):
            found = [row["v"] for row in rows if row["g"] == g]
            if found and found != found[:1] * 2: bad("K12 whole or not at all", at, about, rows)
            elif who in (None, TENANTS[g]): yield g, changes[table, g], found[0] if found else None

    def judge(promise, made, value, done, may, at, about):
        newest = max((x for x in made if done(x)), key=lambda x: x["sent"])
        causes = [x for x in made if x["value"] == value and may(x)]
        if any(x["over"] >= newest["sent"] for x in causes): return True
        bad(promise, at, about, "shows", value, "of", causes[-1:] or [x for x in record["changes"] if x["value"] == value][:1], "after", newest)

    for seen in sorted(record["reads"], key=lambda seen: seen["got"]):
        about = {k: v for k, v in seen.items() if k != "rows"}
        for g, made, value in values(seen["table"], seen["rows"], seen["who"], seen["sent"], about):
            may = lambda x: x["sent"] <= seen["got"]
            if judge("K11 reads see acknowledged changes", made, value, lambda x: x["status"] == 200 and x["got"] < seen["sent"], may, seen["sent"], about):
                judge("a row that was read stays", made, value, lambda x: x.get("read", NEVER * bool(x["sent"])) < seen["sent"], may, seen["sent"], about)
            for x in made:
                if value and x["value"] == value: x.setdefault("read", seen["got"])
    for table in TABLES:
        for w, event in events["of_" + table].items():
            for g, made, value in values(table, event["rows"], None, w * 1000, table):
                judge("K10 from_window", made, value, lambda x: x["status"] == 200 and (x["got"] // 1000 + 11 if x["window"] is None else x["window"]) <= w,
                      lambda x: x["window"] <= w if x["window"] is not None else x["sent"] <= event["got"], w * 1000, table)
        dated = [x for x in record["changes"] if x["table"] == table and x["window"]]
        for x in dated:
            if before := [y for y in dated if y["got"] < x["sent"] and y["window"] > x["window"]]: bad("K10 changes count in order", x["sent"], x, before[0])


c = WideCluster({"ams": 3, "nyc": 3, "tyo": 3}, SQL, retention=os.environ.get("RETENTION", "24h"), tenant_quotas={"work_seconds": 60})
for node in (node for site in c.file["sites"] for node in site["nodes"]): node["postgres"] = c.address(node["name"]) + ":5432"
c.save(); c.real_disks()
tokens = {None: c.token, **{who: c.braid("token", "--role", "analyst", "--tenant", who).stdout.strip() for who in TENANTS}}
asked_nodes = [random.Random(SEED).choice(nodes) for nodes in c.at.values()]
c.form(); say("seed", SEED, WORK)
began = this_window()
for site in c.at:
    for number in range(5): spawn(probe, site, number)
    for query in QUERIES: Viewer(random.choice(c.at[site]), query, began)
for who in TENANTS:
    for query in ("counts", "of_own"): Viewer(random.choice(c.nodes), query, began, who)
time.sleep(12)
for site in 2 * list(c.at): repeat(odd_sender, .5, site)
reached = {node: [began + 1] for node in c.nodes}
for node in c.nodes: repeat(export, 3, node, reached[node])
for table in 3 * TABLES: repeat(change, .3, table); repeat(read, .3, table)
for step, pause in ((resend, .2), (ask, 2), (ask, 2), (replay, .5), (short_lived_query, 3), (short_lived_table, 2)): repeat(step, pause)
repeat(define, 6, "hop", "OR REPLACE")
time.sleep(8)
lanes = [lane for lane, drawn in ((node_fault, NODE_FAULTS), (net_fault, NET_FAULTS)) if drawn]
if SINGLE: repeat(lambda dice: (dice.choice(lanes)(dice), time.sleep(11)), .5, random.Random(SEED))
else:
    for lane in lanes: repeat(lane, 6, random.Random(f"{SEED}{lane.__name__}"))
if ORDERS: repeat(order, 10, random.Random(SEED))
over.wait(SECONDS); over.set()
if not eventually(lambda: not any(worker.is_alive() for worker in workers), 130): bad("requests end", now(), c.problems())
last = this_window() + 2
eventually(lambda: all(viewer.stopping or viewer.last() > last for viewer in consoles), 70)
for node in c.nodes:
    eventually(lambda: export(node, reached[node]) or reached[node][0] > last, 10)
for node, name in itertools.product(asked_nodes, ("s", "counts", "hop", "hasty", "of_own")):
    if not eventually(lambda: question(node, None, name, "select", began, last), 15, 1): bad("H15 questions are answered again", now(), node, name); break
say("problems at the end:", c.problems())
if c.exited(): bad("no node ends", now(), c.exited())
events = check_windows(check_batches(), last - 6)
c.stop()
check_tables(events)
if path := os.environ.get("RECORD"): pickle.dump({**record, "events": dict(events), "broken": dict(broken)}, open(path, "wb"))
for key, n in sorted(tally.items(), key=str): print("  ", n, *key)
print(*(line[:260] for line in (c.logged("ERROR") + c.logged("Exception"))[:15]), sep="\n")
for promise, cases in broken.items():
    say("BROKEN", promise, len(cases))
    for case in cases[:2] + cases[2::max(1, len(cases) // 3)]: print("     ", str(case)[:1100])
conclude(", ".join(broken))
