#!/usr/bin/env python3
"""Probes of several habits, backlogs, rival batches, one-offs and table writers, through faults. The checker shares no code with Braid.
    record.py SITES EPISODE,EPISODE,...      exits 1 if the record breaks a promise. Needs root, nftables, loop devices and cc.
LARGE=1 adds batches of 0.3 to 2 MB, relays' too. RAW='1 d' or RAW=none gives the stream that retention, and asks about its rows all the time.
BUSY=1 loads a second stream in waves, so that nodes take on client loops and give them up. MORE_SQL=1 adds LAG, ASOF JOIN and SESSION. NODES=4 gives each site a spare.
TRIOS=9 puts so many trios on each site's three nodes. With over 16 in all, their frames are combined.
The episodes `grow` and `shrink` give the sites a second trio and retire it, and `move:N` waits until N s before buckets move.
`shard` floods the trios until they divide, which needs four cores for each node. `small` restarts a node with one core and a third of its heap.
`swap` gives a member's seat to the spare. LONG=1 adds windows that are kept as panes; `+past` then starts more of them in the past.
`dead` leaves a node down until `back`. The faults between strike its site, or with `guest` before them, the node of another site that has its seat.
`cut` drops only a node's datagrams, and `tcp` only its connections to other nodes. CORES=8 tells the nodes that they have so many, which gives more shards.
`hot` floods the first of two trios until buckets are to move off it. SUMS=1 adds tables of each second's counts, which late rows must not revise."""
import asyncio, collections, contextlib, functools, hashlib, itertools, multiprocessing, re
from rig import *

COUNT = "SELECT site, COUNT(*) AS n, SUM(v) AS s FROM s GROUP BY site"
HOP = "SELECT COUNT(*) AS n, SUM(v) AS s, {} AS tag FROM HOP(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '20' SECOND)"
LATEST = "LATEST(TABLE kv, DESCRIPTOR(ts), DESCRIPTOR(k))"
TEXTS = {  # name: kind, lateness, text
    "plain": ("count", 0, COUNT), "waits": ("count", 6, COUNT),
    "hop": ("hop", 0, HOP.format(0)), "hop_waits": ("hop", 4, HOP.format(0)),
    "newest": ("latest", 0, f"SELECT k, v FROM {LATEST}"), "newest_waits": ("latest", 5, f"SELECT k, v FROM {LATEST}"),
    "looked_up": ("lookup", 0, f"SELECT COUNT(*) AS n, SUM(t.m) AS s FROM s JOIN (SELECT v % 7 AS g, MAX(v) AS m FROM {LATEST} WHERE v % 3 > 0 GROUP BY v % 7) t ON t.g = s.k % 7"),
    "keyed": ("keyed", 0, "SELECT k, v FROM rules"), "keyed_waits": ("keyed", 5, "SELECT k, v FROM rules")}
MORE = {"lag": "SELECT COUNT(d) AS n, SUM(d * d) AS s FROM (SELECT ts - LAG(ts, 2) OVER (PARTITION BY k ORDER BY ts RANGE INTERVAL '4' SECOND PRECEDING) AS d FROM s)",
        "asof": "SELECT COUNT(*) AS n, SUM(b.v) AS s FROM s a ASOF JOIN kv b ON a.k = b.k AND a.ts > b.ts",
        "session": """SELECT k, window_start AS a, window_end AS b, COUNT(*) AS n, SUM(v) AS s
            FROM SESSION(TABLE kv, DESCRIPTOR(ts), DESCRIPTOR(k), INTERVAL '2' SECOND, INTERVAL '8' SECOND) GROUP BY k, window_start, window_end"""}
if os.environ.get("MORE_SQL"): TEXTS |= {kind + "_waits" * bool(late): (kind, late, text) for kind, text in MORE.items() for late in (0, 4)}
SO_FAR = "SELECT k % 5 AS g, COUNT(*) AS n, SUM(v) AS s, MAX(v) AS most, COUNT(DISTINCT k) AS ks, {} AS tag FROM %s GROUP BY k % 5"
LONG = {"month": SO_FAR.replace("%s", "HOP(TABLE kv, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '31' DAY)"),
        "hours": SO_FAR.replace("%s", "HOP(TABLE kv, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '2' HOUR)"),
        "before": SO_FAR.replace("%s", "LAGGED(TABLE kv, DESCRIPTOR(ts), INTERVAL '90' MINUTE)"),
        "peak": """WITH rates AS (SELECT THIS_SECOND() AS ts, COUNT(*) AS n FROM kv)
            SELECT MAX(n) AS most, SUM(n * n) AS s, {} AS tag FROM HOP(TABLE rates, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' HOUR)"""} if os.environ.get("LONG") else {}
TEXTS |= {kind + "_waits" * bool(late): (kind, late, text.format(0)) for kind, text in LONG.items() for late in (0, 4)}
SUMS = {kind: f"""WITH seconds AS (SELECT MAX(ts) AS ts, {keys}, ARG_MAX(v, ts) AS v, COUNT(*) AS n FROM (SELECT ts, site, k % 60 AS g, v FROM s) GROUP BY {keys})
            SELECT {keys}, v, n FROM LATEST(TABLE seconds, DESCRIPTOR(ts), DESCRIPTOR({keys}))""" for kind, keys in (("sums", "g"), ("site_sums", "site, g"))} if os.environ.get("SUMS") else {}
TEXTS |= {kind + "_waits" * bool(late): (kind, late, text) for kind, text in SUMS.items() for late in (0, 4)}
LATER = ("newest", "newest_waits", "keyed", "keyed_waits", "looked_up", *(name for name in TEXTS if "sums" in name))
create = lambda name, late, text, how="": f"CREATE {how} QUERY {name} " + f"WITH (allowed_lateness = '{late} s') " * bool(late) + f"AS {text};\n"
LARGE, RAW, BUSY = map(os.environ.get, ("LARGE", "RAW", "BUSY"))
SQL = f"""CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT{", pad VARCHAR" * bool(LARGE)}){f" WITH (retention = '{RAW}')" * (RAW not in (None, "none"))};
CREATE VIEW kv AS SELECT ts, k, v FROM s;
CREATE TABLE rules (k BIGINT PRIMARY KEY, v BIGINT);
""" + "".join(create(name, *rest[1:]) for name, rest in TEXTS.items())
if BUSY: SQL += "CREATE STREAM bulk (ts TIMESTAMP NOT NULL); CREATE QUERY bulk_rows AS SELECT COUNT(*) AS n FROM bulk;"
GROWS = re.search("grow|shrink|hot", sys.argv[2])
SHARDS = "shard" in sys.argv[2]
PATH, WRITERS = "/v1/streams/s/batches", 3
broken, ids, sent, contests, tasks, idle = collections.defaultdict(list), itertools.count(1), [], [], set(), collections.defaultdict(list)
changes, versions, faults, going = [[] for _ in range(WRITERS)], collections.defaultdict(list), [], [True]
questions, moves, swapped, unstamped = collections.Counter(), set(), {}, []
bad = lambda promise, *what: broken[promise].append(what)
rows = lambda a, b, n, keys=400: [{"ts": random.randrange(a, b), "k": random.randrange(keys), "v": next(ids)} for _ in range(n)]


def task(job):
    tasks.add(made := asyncio.ensure_future(job)); made.add_done_callback(tasks.discard)
    return made


async def post(node, path, body, headers="", seconds=5):
    async def once():
        reader, writer = idle[node].pop() if idle[node] else await asyncio.open_connection("127.0.0.1", c.ports[node])
        try:
            writer.write(f"POST {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.token}\r\n{headers}Content-Length: {len(body)}\r\n\r\n{body}".encode())
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            reply = json.loads(await reader.readexactly(int(head.split(b"content-length:")[1].split()[0])))
        except BaseException:
            writer.close(); raise
        idle[node].append((reader, writer))
        return int(head[9:12]), reply
    try: return await asyncio.wait_for(once(), seconds)
    except (OSError, EOFError, asyncio.TimeoutError): return 0, {}


class Socket:
    """One WebSocket to a node, for many sources."""
    def __init__(self, node): self.node, self.writer = node, None; task(self.keep())

    async def keep(self):
        while True:
            self.waiting, self.count, writer = {}, 0, None
            try:
                reader, writer = await asyncio.wait_for(asyncio.open_connection("127.0.0.1", c.ports[self.node]), 2)
                writer.write(f"GET {PATH} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.token}\r\nBraid-Failover-Ms: 1000\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                             "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n".encode())
                if b" 101 " not in await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 5): raise OSError()
                self.writer = writer
                while True:
                    kind, size = await reader.readexactly(2)
                    data = await reader.readexactly(size if size < 126 else int.from_bytes(await reader.readexactly(2 if size == 126 else 8), "big"))
                    if kind == 0x81:
                        reply = json.loads(data)
                        if reply["batch"] not in self.waiting: bad("a reply to no batch", reply)
                        else: self.waiting.pop(reply["batch"]).set_result((reply["status"], reply))
            except (OSError, EOFError, asyncio.TimeoutError): pass
            self.writer = None
            if writer: writer.close()
            for future in self.waiting.values(): future.set_result((0, {}))
            await asyncio.sleep(.2)

    async def send(self, body):
        if not self.writer: return 0, {}
        self.writer.write(b"\x81\xfe" + struct.pack(">H", len(body := body.ljust(126))) + bytes(4) + body.encode())
        future = self.waiting[self.count] = asyncio.get_running_loop().create_future(); self.count += 1
        return await future


async def deliver(site, habit, batch, order, patience, headers="", sockets=None, at_once=1):
    """Offers a batch to one node after another until one decides. Every answer is kept."""
    entry, body, done = dict(site=site, habit=habit, batch=batch, answers=[], offers=[]), json.dumps(batch), asyncio.Event()
    (unstamped if habit == "keyed" else sent).append(entry)

    async def offer(node):
        entry["offers"].append((node, asked_at := now()))
        status, reply = await (sockets[node].send(body) if sockets else post(node, PATH, body, headers))
        if status not in (0, 429, 503) and (status != 421 or node in c.at[site][:3] and asked_at > swapped.get(node, 0)): entry["answers"].append((status, reply, node, now())); done.set()

    for turn, node in enumerate(itertools.cycle(order)):
        task(offer(node))
        if turn + 1 < at_once: continue
        try: await asyncio.wait_for(done.wait(), patience if turn < 6 else max(1, patience)); return entry
        except asyncio.TimeoutError: pass


async def probe(site, habit, index, sockets):
    nodes, home, period = c.at[site], index, 1 if habit == "slow" else .25
    await asyncio.sleep(random.random()); until = now() - 1
    while going[0]:
        begin, until = until, min(max(now(), until + 1), until + 200_000)
        batch = {"source": f"{site}-{habit}-{index}", "from": begin, "until": until, "rows": rows(begin, until, 4)}
        home += habit == "turns"
        job = deliver(site, habit, batch, [nodes[(home + k) % 3] for k in range(3)], {"slow": 3, "sticky": 2}.get(habit, .4),
                      "Braid-Failover-Ms: 1000\r\n" * (habit == "declares"), sockets if habit == "socket" else None)
        if habit in ("socket", "declares"): task(job)
        elif habit == "turns": await job
        else: home = nodes.index((await job)["answers"][0][2])
        if habit in ("sticky", "slow") and random.random() < .1: home = index
        await asyncio.sleep(max(0, until / 1000 + period - time.time()))


async def odd_senders(site):
    """Backlogs, batches that race with their seal, rivals, and one-offs with a field that becomes a column."""
    for n in itertools.count():
        if not going[0]: return
        if len(tasks) > 2500: await asyncio.sleep(.5); continue
        order = lambda: random.sample(c.at[site], len(c.at[site]))
        until = now() - random.choice([0, 0, random.randrange(1500), random.randrange(9000)]); begin = until - random.randrange(100, 2500)
        span = lambda source, shift=0: {"source": source, "from": begin - shift, "until": until - shift, "last": True, "rows": rows(begin - shift, until - shift, 3)}
        if begin > c.began:
            task(deliver(site, "backlog", span(f"{site}-b{n}"), order(), 1, at_once=random.choice([1, 3])))
            first = order()
            contests.append([task(deliver(site, "rival", span(f"{site}-r{n}", 10 * k), first[k:] + first[:k], 1)) for k in range(random.choice([2, 3]))])
            extra = [{**row, **({"pad": None} if LARGE else {}), "x": random.choice([1, 1, "many"])} for row in rows(begin, until, 3)]
            if n % 3 == 0: task(deliver(site, "one-off", {"source": "once", "rows": extra[:-1] + [{**extra[-1], "x": 2}]}, order(), 1, at_once=3))
            if n % 3 == 1: task(deliver(site, "keyed", {"source": f"key-{n % 20}", "rows": [{"k": n % 400, "v": next(ids)}]}, order(), 1, f"Idempotency-Key: k{n}\r\n", at_once=2))
        await asyncio.sleep(.2)


async def large_senders(site):
    """Batches that are stored in pieces: on time or late, plain, relayed, one-off, and against a large or a small rival."""
    for n in itertools.count():
        await asyncio.sleep(1.5)
        if not going[0]: return
        until = now() - random.choice([0, random.randrange(9000)]); begin = until - random.randrange(100, 4000)
        if begin <= c.began or sum(not e["answers"] for e in sent if e["batch"]["rows"][0].get("pad")) > 8: continue
        padded = lambda: [{**row, "pad": random.randbytes(2500).hex()} for row in rows(begin, until, random.choice([60, 110, 400]))]
        span = lambda made: {"source": f"{site}-l{n}", "from": begin, "until": until, "last": True, "rows": made}
        order = random.sample(c.at[site], len(c.at[site]))
        if n % 4 == 0: task(deliver(site, "backlog", span(padded()), order, 2, at_once=random.choice([1, 3])))
        if n % 4 == 1: task(deliver(site, "relay", span([{**row, "source": f"via-{row['v'] % 5}"} if row["v"] % 5 else row for row in padded()]), order, 2, at_once=random.choice([1, 3])))
        if n % 4 == 2: task(deliver(site, "one-off", {"source": "once", "rows": padded()}, order, 2, at_once=2))
        if n % 4 == 3: contests.append([task(deliver(site, "rival", span(made), order[k:] + order[:k], 2)) for k, made in enumerate([padded(), padded()[:random.choice([3, 400])]])])


def check_raw(node, since, until):
    """Asks for the rows of a span, and compares them with the receipts that had come before. Returns them by `v`."""
    asked, due = now(), [(e, a[1]) for e in list(sent) for a in e["answers"][:1] if a[0] == 200]
    status, reply = c.call(node, "/v1/select", f"""SELECT string_agg(concat_ws(' ', v, epoch_ms(ts), k, source, site, late, {"left(md5(pad), 6)" if LARGE else "NULL"}), ',') AS r
        FROM s WHERE ts >= to_timestamp({since}) AND ts < to_timestamp({until}) GROUP BY v % 64""", 90)
    questions[status if status in (0, 200) else re.sub(r"\d+", "N", str(reply))[:230] + f" ({status})"] += 1
    if status not in (0, 200, 429, 503): bad("a question is answered", status, reply)
    if status != 200: return
    lines = [line.split() for row in reply["rows"] for line in row["r"].split(",")]
    got = {int(line[0]): line[1:] for line in lines}
    if len(got) != len(lines): bad("raw rows come once", node, asked, len(lines) - len(got), faults[-1:])
    for entry, receipt in due:
        for row in entry["batch"]["rows"]:
            if not since <= row["ts"] // 1000 < min(until, asked // 1000 + 1) or row.get("x") == "many": continue
            want = [str(row["ts"]), str(row["k"]), row.get("source", entry["batch"]["source"]), entry["site"], str(row["ts"] // 1000 in receipt["late_windows"]).lower()]
            if row.get("pad"): want.append(hashlib.md5(row["pad"].encode()).hexdigest()[:6])
            if got.get(row["v"]) != want: bad("raw rows are as receipted", node, "asked", asked, (since, until), entry["habit"], "receipt", entry["answers"][0][2:], want, got.get(row["v"]), faults[-1:]); break
    questions["rows"] += len(got)
    return got


def asker():
    while going[0]:
        until = now() // 1000 - random.choice([-5, -5, 3, random.randrange(60)])
        check_raw(random.choice([nodes[k] for nodes in c.at.values() for k in range(3 // len(c.at))]), until - 25, until)
        time.sleep(2)


def check_all_raw(saved, first, last):
    for site in c.at: c.call(c.nodes[0], f"/v1/sites/{site}/release", "")  # The probes have gone, and the last late rows arrive only with a seal.
    time.sleep(3)
    for node in c.nodes[::len(c.at)]:
        for since in range(first, last, 100):
            got = eventually(lambda: check_raw(node, since, min(since + 100, last)), 40) or {}
            if odd := set(got) ^ {row["v"] for _, row, _ in saved if since <= row["ts"] // 1000 < min(since + 100, last)}: bad("raw rows are as exported", node, since, len(odd), len(got))
    say("questions:", *(f"\n    {n} {what}" for what, n in questions.items()))


def bulk_probes(home, over, results):
    """In a process of its own: 36 sound probes of one node, which send as fast as they are answered for 30 s in every 45."""
    saved, late = collections.Counter(), []
    spawn(lambda: (multiprocessing.parent_process().join(), os._exit(0)))

    async def bulk_probe(index):
        until, nodes = now(), list(c.at.values())[index // 3 % len(c.at)]
        while not over.is_set():
            heavy = (now() - c.began) % 45_000 > 15_000
            await asyncio.sleep(.002 if heavy else .25)
            begin, until, n = until, now(), 1400 if heavy else 1
            body = f'{{"source":"p{index}","from":{begin},"until":{until},"rows":[' + ",".join([f'{{"ts":{begin}}}'] * n) + "]}"
            for turn in itertools.count(index):
                if (answer := await post(nodes[turn % 3], "/v1/streams/bulk/batches", body, seconds=2))[0] == 200: break
                await asyncio.sleep(.05)
            if not answer[1]["late_windows"]: saved[begin // 1000] += n
            elif begin > c.began + 12_000: late.append((index, begin, until, now(), turn - index))

    async def together(): await asyncio.gather(*map(bulk_probe, range(home, 108, 3)))
    asyncio.run(together()); results.put((saved, late))


def count_loops(seen):
    while going[0]:
        seen.append("".join((re.findall(r"(?m)^braid_http_client_loops\S* (\d)", str(c.call(node, "/metrics", timeout=1)[1])) or "-")[0] for node in c.nodes[:3]))
        time.sleep(2)


def check_bulk(results, loops, first, last):
    saved, late = sum((r[0] for r in results), collections.Counter()), [case for r in results for case in r[1]]
    for case in late: bad("sound probe is late", "bulk", case, [f for f in faults if f[0] < case[3]][-1:])
    c.watch(c.nodes[0], "bulk_rows", first); time.sleep(5)
    for event in need(c.seen.pop((c.nodes[0], "bulk_rows")), "no bulk windows"):
        if event["window"] <= last and event["rows"] != [{"n": saved[event["window"]]}]: bad("exact bulk_rows", event, saved[event["window"]])
    say(sum(saved.values()), "bulk rows, at most", max(saved.values()), "a second; client loops:", *(k for k, _ in itertools.groupby(loops)))


def next_move():
    status, reply = c.call(random.choice(c.nodes), "/v1/trios", timeout=1)
    return status == 200 and min((t["next"]["window"] for t in reply["trios"] if t.get("next") and t["next"]["window"] > time.time()), default=None)


async def straddlers(site):
    """Rivals on either side of a move's time, which go to different trios. They are sent from 8 s before it until 8 s after."""
    async def contest(source, at):
        await asyncio.sleep(at / 1000 - time.time() + random.uniform(-8, 8) * random.choice([.1, 1]))
        rivals = []
        for begin, until in random.sample([(at - 300, at + 300), (at + random.choice([0, 299]), at + 500)], 2):
            batch = {"source": source, "from": begin, "until": until, "last": True, "rows": rows(begin, until, 3)}
            rivals.append(task(deliver(site, "rival", batch, random.sample(c.at[site], len(c.at[site])), 1, at_once=random.choice([1, 2]))))
            await asyncio.sleep(random.choice([0, 0, .02, 2]))
        contests.append(rivals)

    while going[0]:
        if (window := await asyncio.to_thread(next_move)) and (site, window) not in moves:
            moves.add((site, window))
            for n in range(80): task(contest(f"{site}-m{window}-{n}", window * 1000))
        await asyncio.sleep(.5)


def list_trios(count):
    for site in c.file["sites"]: site["ingest"] = [c.at[site["name"]][3 * k:3 * k + 3] for k in range(count)]


def change_trios(count):
    list_trios(count); c.save()
    for site in c.at: need(c.command("site", "add", site).returncode == 0, "the trios were not changed")


def heat(site):
    began = now()
    batches = [{"source": f"hot-{n}", "from": began, "until": began + 1, "last": True, "rows": []} for n in range(120)]
    bodies = [json.dumps(batch) for batch in batches if "ingest" not in c.send(c.at[site][:3], batch)[1]]
    requests = "".join(f"POST {PATH} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}" for body in bodies).encode()
    end = [time.time() + 200]

    def flood(node):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", c.ports[node])) as connection:
            while time.time() < end[0]:
                connection.sendall(requests); answers = b""
                while answers.count(b"HTTP/1.1 ") < len(bodies) and (more := connection.recv(1 << 20)): answers += more

    for node in c.at[site][:3]: spawn(flood, node)
    end[0] = need(eventually(next_move, 200), "no buckets left the hot trio") + 10


def swap_member(site, dice):
    nodes, k = c.at[site], dice.randrange(3)
    faults.append((now(), "swap", [nodes[k]]))
    c.api(f"nodes/{nodes[3]}/undrain", "")
    swapped[nodes[k]] = swapped[nodes[3]] = float("inf")  # until when they may answer 421
    if not eventually(lambda: c.api(f"nodes/{nodes[k]}/replace", {"with": nodes[3]})[0] == 200, 90): return bad("recovers", "no replacement")
    eventually(lambda: c.post(nodes[3], {"source": "is-seated", "from": now() - 1, "until": now(), "last": True, "rows": []})[0] != 421)
    nodes[k], nodes[3] = nodes[3], nodes[k]
    swapped[nodes[k]] = swapped[nodes[3]] = now()


async def writer(key):
    while going[0]:
        number = len(changes[key]) + 1
        value = None if number % 4 == 0 else key * 10**6 + number
        sql = f"DELETE FROM rules WHERE v = {key * 10**6 + number - 1}" if value is None else f"INSERT INTO rules VALUES ({key}, {value}), ({key + 100}, {value})"
        changes[key].append(change := dict(value=value, tries=1, sent=now(), window=1 << 60))
        while (answer := await post(random.choice(c.nodes), "/v1/sql", sql, seconds=float(os.environ.get("WRITERS_WAIT_S", 33))))[0] != 200:
            if answer[0] not in (0, 429, 503): bad("a change is refused", answer)
            change["tries"] += 1; await asyncio.sleep(.2)
        change.update(window=answer[1]["from_window"], got=now())
        await asyncio.sleep(random.random() / 2)


async def clients():
    for site in c.at:
        sockets = {node: Socket(node) for node in c.at[site][:4]}
        for habit in ("sticky", "turns", "slow", "declares", "socket"):
            for index in range(int(os.environ.get("SOCKETS", 9)) if habit == "socket" else 3): task(probe(site, habit, index, sockets))
        task(odd_senders(site))
        if GROWS or SHARDS: task(straddlers(site))
        if LARGE: task(large_senders(site))
    for key in range(WRITERS): task(writer(key))
    await asyncio.Event().wait()


def sql(text):
    for _ in range(40):
        status, reply = c.call(random.choice(c.nodes), "/v1/sql", text)
        if status not in (0, 429, 503): break
        time.sleep(.5)
    if status != 200: say("   refused:", text[:60], status, reply)
    return status == 200


def add_readers():
    for name in random.sample(LATER, 2):
        later = f"{name}_{next(ids)}"
        if sql(create(later, *TEXTS[name][1:])):
            TEXTS[later] = TEXTS[name]
            first = eventually(lambda: (r := c.call(random.choice(c.nodes), "/v1/queries/" + later, timeout=2))[0] == 200 and r[1]["first_window"], 30)
            c.watch(random.choice(c.nodes), later, first)


def start_in_past():
    for name in random.sample([name for name, (kind, *_) in TEXTS.items() if kind in LONG and not name[-1].isdigit()], 2):
        later, first = f"{name}_{next(ids)}", c.began // 1000 - 1
        status, reply = c.api(f"queries?from={first}", create(later, *TEXTS[name][1:]).replace("MAX(v)", random.choice(["MAX(v)", "-MIN(-v)"])), at=c.nodes)
        if status != 200: say("   refused:", later, status, reply); continue
        TEXTS[later] = TEXTS[name]
        c.watch(random.choice(c.nodes), later, first)


def replace():
    for name in [kind + suffix for kind in LONG for suffix in ("", "_waits") if random.random() < .5]:
        kind, late, _ = TEXTS[name]
        sql(create(name, late, LONG[kind].format(next(ids)).replace("MAX(v)", random.choice(["MAX(v)", "-MIN(-v)"])), "OR REPLACE"))
    for name in ("hop", "hop_waits"):
        late = random.choice([0, 3, 8]) if name == "hop_waits" else 0
        sql(create(name, late, HOP.format(100 * next(ids) + late), "OR REPLACE"))


def whole():
    text = json.dumps(c.call(random.choice(c.nodes), "/v1/status"))
    return text.startswith("[200") and "ingest-history" not in text


def damage(node):
    """Flips a byte at five places in each large file. Nothing shows when all are mended, so let no disk be lost after it."""
    for path in [os.path.join(folder, name) for folder, _, names in os.walk(node + "/data") for name in names]:
        if (size := os.path.getsize(path)) < 300_000: continue
        with open(path, "r+b", 0) as file:
            for at in random.sample(range(size), 5): os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 16]), at)
            os.fsync(file.fileno())
        say("   damaged", path)


def episode(kind, dice):
    kind, _, seconds = kind.partition(":")
    kind, *also = kind.split("+")
    seconds, site = float(seconds or 4), dice.choice(list(c.at))
    if GROWS or SHARDS: say("  ", *(f"{t['name']} {t['buckets']}/{t['shards']} {''.join(m[-1] for m in t['members'])} {t.get('next') or ''}" for t in c.api("trios")[1]["trios"]), "at", now() // 1000)
    if kind in ("grow", "shrink"): return change_trios(1 + (kind == "grow"))
    if kind == "shard": return c.flood_until_sharded()
    if kind == "hot": return heat(site)
    if kind == "swap": return swap_member(site, dice)
    if kind == "move":
        if not (window := eventually(next_move, 360)): c.command("status"); return bad("recovers", "no buckets move")  # A bucket stays for 5 minutes.
        return time.sleep(max(0, window - seconds - time.time()))
    node = dice.choice([n["name"] for n in c.api("nodes")[1]["nodes"] if "_tables" in n["trios"]] if dice.random() < .6 else c.nodes)
    if dead := [n for n in c.nodes if n not in c.processes]:
        site = dead[0][:3]; node = dice.choice([n for n in c.at[site] if n not in dead])
    victims = c.at[site][3:] if kind.startswith("second") else c.at[site][:3] if kind.startswith("first") else c.at[site] if kind.startswith("site") else c.nodes if kind.startswith("all") else [node]
    if kind.startswith("guest"): victims = [m for t in c.api("trios")[1]["trios"] if t["site"] == site for m in t["members"] if m[:3] != site]
    victims = need([n for n in victims if n not in dead], "no victim for " + kind)
    say("==", kind, also, seconds, victims)
    if kind == "old":
        c.pause(node); shutil.copytree(node + "/data", "old"); c.resume(node); time.sleep(12)
    faults.append((now(), kind, victims))
    for job in also: threading.Timer(dice.random() * seconds, {"readers": add_readers, "past": start_in_past, "replace": replace, "alter": lambda: sql("ALTER STREAM s ADD COLUMN x BIGINT")}[job]).start()
    if "power" in kind or kind in ("wipe", "old", "damage", "small"):
        c.lose_power(victims)
        if kind == "small": c.environment[node] = {"BRAID_JAVA_OPTS": c.java + " -XX:ActiveProcessorCount=1 -Xmx400m"}
        if kind == "damage": damage(node)
        if kind in ("wipe", "old"): shutil.rmtree(node + "/data")
        if kind == "old": shutil.move("old", node + "/data"); subprocess.run(["sync", "-f", node])
        time.sleep(seconds)
        for n in victims: c.start(n)
    elif kind == "dead": c.lose_power(victims); time.sleep(seconds)
    elif kind == "back": c.start(*dead); time.sleep(seconds)
    elif "pause" in kind:
        for n in victims: c.pause(n)
        time.sleep(seconds)
        for n in victims: c.resume(n)
    elif kind == "full":
        subprocess.run(f"fallocate -l 2G {node}/filler; cat /dev/zero >{node}/rest; sleep {seconds}; rm {node}/filler {node}/rest", shell=True, stderr=subprocess.DEVNULL)
    elif kind in ("unplug", "peers"):
        c.unplug(victims, http=kind == "unplug"); time.sleep(seconds); c.heal()
    elif kind in ("tcp", "sitetcp"):
        dialled = "".join(f"meta skgid {c.ports[n]} tcp dport {c.peer_ports(c.nodes)} meta mark set 7\n" for n in victims)
        c.nft("table ip cut { chain o { type filter hook output priority -400;\n" + dialled + "}\nchain i { type filter hook input priority -400;\n"
              + f"meta mark 7 drop\ntcp sport {c.peer_ports(victims)} drop\ntcp dport {c.peer_ports(victims)} drop\n" + "}\n}\n")
        time.sleep(seconds); c.heal()
    elif kind == "senders":
        c.nft("table ip cut { chain c { type filter hook input priority -400;\n" + f"tcp dport {c.ports[node]} drop\ntcp sport {c.ports[node]} drop\n" + "}\n}\n")
        time.sleep(seconds); c.heal()
    elif kind in ("cut", "sitecut", "secondcut", "guestcut", "mute", "link"):
        c.cut(victims, [dice.choice([n for n in c.at[node[:3]] if n != node])] if kind == "link" else None, kind != "mute"); time.sleep(seconds); c.heal()
    else: time.sleep(seconds)
    healed = time.time()
    if not c.ready(*c.processes, seconds=90): bad("recovers", kind, "not ready")
    lagging = lambda: {k: v for k, v in c.behind(3).items() if v > (12 if "waits" in k[1] else 3) and k not in c.ends}
    if not eventually(lambda: not lagging(), 60): bad("recovers", kind, lagging()); c.command("status"); c.command("why-stale")
    if kind in ("wipe", "old") and not eventually(whole, 60): bad("recovers", kind, "history"); c.command("status")
    say("   flowing %.1f s after the end" % (time.time() - healed))
    for n, p in list(c.processes.items()):
        if p.poll() is not None: bad("crash", n, p.poll()); c.start(n)
    time.sleep(2)


def check_batches(first, last):
    """Returns the saved rows, each with its site and its window of arrival."""
    exports, saved = {}, []
    for node in [node for nodes in c.at.values() for node in nodes[:3]]:
        text = eventually(lambda: (r := c.call(node, f"{PATH}?from={first}&to={last}&sealed=true"))[0] == 200 and r[1], 30)
        need(text or c.command("status") and None, f"no export from {node}")
        lines = sorted(text.splitlines())
        if exports.setdefault(node[:3], lines) != lines: bad("members export the same", node, sorted(set(lines) ^ set(exports[node[:3]]))[:2])
    line_of = {}
    for site, lines in exports.items():
        for line in map(json.loads, lines):
            for row in line["rows"]:
                if row["v"] in line_of: bad("counts once", line, line_of[row["v"]])
                line_of[row["v"]], w = line, row["ts"] // 1000
                saved.append((site, row, line.get("arrived", 1 << 60) if w in line["late_windows"] else w))
    for entry in list(sent):
        batch, good, refused = entry["batch"], [a for a in entry["answers"] if a[0] == 200], [a for a in entry["answers"] if a[0] != 200]
        if max(r["ts"] for r in batch["rows"]) >= last * 1000: continue
        line = line_of.get(batch["rows"][-1]["v"])
        if not entry["answers"]: bad("gets an answer", batch, entry["offers"][-1])
        if refused and (good or line or entry["habit"] != "rival" or refused[0][0] != 409): bad("a refusal saves nothing", entry, line)
        if len({(a[1]["saved"], tuple(a[1]["late_windows"])) for a in good}) > 1: bad("same receipt", entry)
        if not good: continue
        if batch["rows"][0].get("pad"):
            for row in batch["rows"]:
                own, w = line_of.get(row["v"], {"rows": []}), row["ts"] // 1000
                found = [(r["pad"], r.get("source", own["source"]), w in own["late_windows"]) for r in own["rows"] if r["v"] == row["v"]]
                if found != [(row["pad"], row.get("source", batch["source"]), w in good[0][1]["late_windows"])]: bad("a large batch is whole", entry["habit"], good, len(found)); break
        if entry["habit"] == "relay": continue
        if not line or len(line["rows"]) != good[0][1]["saved"] or line["late_windows"] != good[0][1]["late_windows"]: bad("not lost", entry, line)
        elif good[0][3] < last * 1000 and line.get("arrived", 1 << 60 if any(r["ts"] // 1000 in line["late_windows"] for r in line["rows"]) else 0) > good[0][3] // 1000: bad("arrives by its receipt", entry, line)
        if good[0][1]["late_windows"] and entry["habit"] not in ("backlog", "rival", "one-off") and batch["from"] > c.settled:
            fault = max((f for f in faults if f[0] < good[0][3]), default=(0, "none", []))
            bad("sound probe is late", batch["source"], "span", batch["until"] - batch["from"], fault[1:], "until", batch["until"] - fault[0],
                [(n, t - batch["until"]) for n, t in entry["offers"][:4]], "receipt", good[0][2], good[0][3] - batch["until"], batch["until"], good[0][1]["late_windows"])
    for entry in list(unstamped):
        line = line_of.get(entry["batch"]["rows"][0]["v"])
        if any(a[0] != 200 or a[1]["late_windows"] or a[3] < last * 1000 and not line for a in entry["answers"]) or line and line["late_windows"]: bad("a keyed one-off counts", entry, line)
    winners = collections.Counter(sum(any(a[0] == 200 for a in t.result()["answers"]) for t in contest) for contest in contests if all(t.done() for t in contest))
    if any(n > 1 for n in winners): bad("one rival at most", winners)
    answered = [e for e in sent if e["answers"]]
    odd = [e for e in answered if e["habit"] in ("backlog", "rival", "one-off")]
    for entry in random.sample(answered, 150) + random.sample(odd, min(350, len(odd))):
        (status, reply, *_), batch = entry["answers"][0], entry["batch"]
        again = c.call(random.choice(c.at[entry["site"]][:3]), PATH, {**batch, "rows": batch["rows"][::-1]})
        if again[0] != status or status == 200 and any(again[1][k] != reply[k] for k in ("saved", "late_windows")): bad("same receipt later", entry, again)
    say(len(answered), "batches,", sum(a != r["ts"] // 1000 for _, r, a in saved), "late rows; contests by winners:", dict(winners))
    return saved


def check_windows(saved, first, last):
    own, memo = collections.defaultdict(list), {}
    for site, row, arrived in saved: own[row["ts"] // 1000].append((site, row, arrived))
    counted = lambda w, late: [(site, row) for site, row, arrived in own.get(w, ()) if arrived <= w + late]

    def table(w, late):
        if late not in memo:
            steps, state, memo[late] = collections.defaultdict(list), {}, {}
            for _, row, arrived in saved: steps[max(row["ts"] // 1000, arrived - late)].append(row)
            for x in range(first, last + 1):
                memo[late][x] = {k: -v for k, (_, v) in state.items()}
                for row in steps[x]: state[row["k"]] = max(state.get(row["k"], (0, 0)), (row["ts"], -row["v"]))
        return memo[late].get(w, {})

    @functools.cache
    def sessions(late):
        whole, ending = [], collections.defaultdict(list)
        for r in sorted((r for w in own for _, r in counted(w, late)), key=lambda r: (r["k"], r["ts"])):
            if whole and whole[-1][-1]["k"] == r["k"] and r["ts"] < whole[-1][-1]["ts"] + 2000: whole[-1].append(r)
            else: whole.append([r])
        for g in whole:
            a, end = g[0]["ts"], g[-1]["ts"] + 2000
            b = min(end, a // 1000 * 1000 + 8000)
            while a < end:
                if part := [r for r in g if a <= r["ts"] < b]: ending[(b - 1) // 1000].append(dict(k=g[0]["k"], a=part[0]["ts"], b=b, n=len(part), s=sum(r["v"] for r in part)))
                a, b = b, min(end, b // 8000 * 8000 + 8000)
        return ending

    @functools.cache
    def so_far(late):
        groups, sizes, after = {}, [], {}
        for w in range(first - 1, last + 1):
            for _, r in counted(w, late):
                n, total, most, keys = groups.get(r["k"] % 5, (0, 0, 0, 0))
                groups[r["k"] % 5] = n + 1, total + r["v"], max(most, r["v"]), keys | 1 << r["k"]
            sizes.append(len(counted(w, late)))
            after[w] = [dict(g=g, n=n, s=total, most=most, ks=keys.bit_count()) for g, (n, total, most, keys) in sorted(groups.items())], [dict(most=max(sizes), s=sum(n * n for n in sizes))]
        return after

    @functools.cache
    def sums(kind, late):
        steps, state, before = collections.defaultdict(lambda: collections.defaultdict(list)), {}, {}
        for site, r, arrived in saved: steps[max(r["ts"] // 1000, arrived - late)][r["ts"] // 1000, (site * (kind != "sums"), r["k"] % 60)].append((r["ts"], -r["v"]))
        for w in range(first, last + 1):
            before[w] = [{**({"site": site} if site else {}), "g": g, "v": -v, "n": n} for (site, g), (_, v, n) in sorted(state.items())]
            for (second, key), group in sorted(steps[w].items()):
                held, newest = state.get(key, (0, 0, 0)), max(group)
                if newest[0] > held[0]: state[key] = (*newest, held[2] if held[0] // 1000 == second else len(group))
        return before

    def expected(kind, late, w, got):
        if kind in SUMS: return sums(kind, late).get(w, [])
        if kind == "hours" and (w + 1) % 5: return []
        if kind in LONG: return [{**row, "tag": got[0]["tag"] if got else 0} for row in so_far(late)[w - (kind == "before")][kind == "peak"]]
        if kind == "count":
            return [dict(site=s, n=len(g), s=sum(g)) for s in sorted(c.at) if (g := [r["v"] for site, r in counted(w, late) if site == s])]
        if kind == "hop":
            tag = got[0]["tag"] if got else 0
            g = [r["v"] for x in range(w - 19, w + 1) for _, r in counted(x, tag % 100 if tag else late)]
            return [dict(n=len(g), s=sum(g) or None, tag=tag)]
        if kind == "latest": return [dict(k=k, v=v) for k, v in sorted(table(w, late).items())]
        if kind == "lag":
            times = collections.defaultdict(list)
            for r in sorted((r for x in range(w - 4, w + 1) for _, r in counted(x, late)), key=lambda r: r["ts"]): times[r["k"]].append(r["ts"])
            g = [(b - a) ** 2 for t in times.values() for a, b in zip(t, t[2:]) if b // 1000 == w and b - a <= 4000]
            return [dict(n=len(g), s=sum(g) or None)]
        if kind == "asof":
            known = collections.defaultdict(list, {k: [(0, -v)] for k, v in table(w, late).items()})
            for _, r in counted(w, late): known[r["k"]].append((r["ts"], -r["v"]))
            g = [-max(before)[1] for _, r in counted(w, late) if (before := [x for x in known[r["k"]] if x[0] < r["ts"]])]
            return [dict(n=len(g), s=sum(g) or None)]
        if kind == "session": return sessions(late).get(w, [])
        most = {v % 7: v for v in sorted(table(w, late).values()) if v % 3}
        g = [most[r["k"] % 7] for _, r in counted(w, late) if r["k"] % 7 in most]
        return [dict(n=len(g), s=sum(g) or None)]

    total, keyed = 0, {}
    for (node, query), windows in c.seen.items():
        kind, late, _ = TEXTS[query]
        windows = list(windows)
        if not windows or windows[-1]["window"] < last - 12: bad("all windows come", node, query, c.ends.get((node, query)), c.statuses.get((node, query)))
        for a, b in zip(windows, windows[1:]):
            if b["window"] != a["window"] + 1: bad("no gap", node, query, a["window"], b["window"])
        for event in windows:
            w, got = event["window"], event["rows"]
            if w > last - 9: continue
            total += 1
            if event.get("partial") and w > first + 45 and kind not in LONG: bad("keeps its past", query, w)
            if kind != "keyed":
                if got != (want := expected(kind, late, w, got)): bad("exact " + query, node, w, [r for r in got if r not in want][:2], [r for r in want if r not in got][:2])
                continue
            if keyed.setdefault(w, (got, query))[0] != got: bad("same keyed table", w, query, got, keyed[w])
            state = {r["k"]: r["v"] for r in got}
            for key, made in enumerate(changes):
                count = sum(change["window"] <= w for change in made)
                allowed = [made[count - 1]["value"] if count else None] + [m["value"] for m in made[count:count + 1] if m["tries"] > 1 or "got" not in m]
                if state.get(key) not in allowed or state.get(key) != state.get(key + 100): bad("changes count " + query, w, key, got, made[max(0, count - 1):count + 1])
    for key, made in enumerate(changes):
        for a, b in zip(made, made[1:]):
            if b["window"] < a["window"]: bad("changes keep their order", a, b)
    for key, end in c.ends.items(): bad("no query ends", key, end)
    done = c.braid("export", "s", "s.jsonl", "--from", str(first), "--to", str(last))
    compared = ("plain", "waits", "newest", "newest_waits", "looked_up", *SUMS)
    ran = c.braid("run", "q.sql", "--input", "s=s.jsonl", "--from", str(first), "--to", str(last - 9), *(x for q in compared for x in ("--query", q)))
    if done.returncode or ran.returncode: bad("braid run agrees", done.stderr, ran.stderr)
    for event in map(json.loads, ran.stdout.splitlines()):
        if event["rows"] != expected(*TEXTS[event["query"]][:2], event["window"], None): bad("braid run agrees", event["query"], event["window"])
    say(total, "windows,", len(ran.stdout.splitlines()), "of braid run,", sum(map(len, changes)), "changes, the slowest", max(m.get("got", 0) - m["sent"] for made in changes for m in made), "ms")


def scenario(c):
    seed = int(os.environ.get("SEED", random.randrange(10**6))); dice = random.Random(seed); say("seed", seed, WORK)
    c.began = now(); first = c.began // 1000 - 1
    if BUSY:
        over, bulk = multiprocessing.Event(), multiprocessing.Queue()
        for home in range(3): multiprocessing.Process(target=bulk_probes, args=(home, over, bulk)).start()
        spawn(count_loops, loops := [])
    spawn(asyncio.run, clients())
    for query in TEXTS:
        for node in random.sample(c.nodes, 2): c.watch(node, query, first)
    for _ in range(2 * bool(RAW)): spawn(asker)
    time.sleep(12); c.settled = now()
    for kind in sys.argv[2].split(","):
        episode(kind, dice)
        if "recovers" in broken: break
    time.sleep(11); last = now() // 1000 - 1; time.sleep(5)
    going[0] = False
    if BUSY: over.set(); check_bulk([bulk.get() for _ in range(3)], loops, first, last)
    check_windows(saved := check_batches(first, last), first, last)
    if RAW: check_all_raw(saved, first, last)
    if RAW: say(subprocess.getoutput("find */data/history/rows -name '*.parquet' | wc -l"), "Parquet files")
    os.system("grep -hE 'ERROR|Exception' *-?.log | cut -c1-260 | head -20")
    for promise, cases in broken.items():
        say("BROKEN", promise, len(cases))
        for case in cases[:3] + cases[3::max(1, len(cases) // 6)]: print("     ", str(case)[:900])
    verdict(1 if broken else 0, str(list(broken)))


own_network()
c = Cluster({site: {"nodes": 6 if GROWS else int(os.environ.get("NODES", 3)), "streams": ["s"] + ["bulk"] * bool(BUSY)} for site in sys.argv[1].split(",")}, SQL, places=PLACES)
if GROWS and GROWS[0] != "grow": list_trios(2)
if trios := int(os.environ.get("TRIOS", 0)):
    for site in c.file["sites"]: site["ingest"] = [c.at[site["name"]][:3]] * trios
if BUSY: c.java = c.java.replace("Count=2", "Count=6").replace("384m", "1g")
if SHARDS: c.java += ROOM_FOR_SHARDS
if cores := int(os.environ.get("CORES", 0)): c.java += f" -Xmx{300 * cores}m -XX:ActiveProcessorCount={cores}"
c.save()
c.by_group = True
c.real_disks()
if len(c.at) > 1: c.wide_area()
c.run(scenario)
