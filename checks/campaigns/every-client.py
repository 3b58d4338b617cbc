#!/usr/bin/env python3
"""every-client.py [SEED [SECONDS]]: ten nodes at three sites serve every kind of client through drawn faults, and the record is checked.
With the default of 420 s it ends within 12 minutes. It exits with 1 if a promise is broken, and lists the promises that it did not judge.
It needs root, nftables, loop devices and cc. The checker shares no code with Braid.
FAULTS lists the kinds of fault, which are taken in a drawn order. `damage` flips bits on one disk, so list it without lost disks.
RETENTION is the cluster's, in seconds. CLOCKS=1 adds a wrong clock. RECORD names a file for the record."""
import base64, bisect, fcntl, functools, ipaddress, itertools, pickle, re, termios, traceback
from rig import *

own_network()
STARTED = time.time()
SEED, SECONDS = int((sys.argv[1:] or [random.randrange(10**6)])[0]), int((sys.argv[2:] or [420])[0])
SINGLE = "kill stop power pause wipe old unplug udp mute link tcp senders full frozen failed lossy mtu ocean".split()
FAULTS = os.environ.get("FAULTS", ",".join(SINGLE) + ",site-cut,any-cuts,site-power,all-power,suspend,storm,disk-storm,disk-storm,all-power-and-disk,dead,replace,trios").split(",")
RETENTION, CLOCKS = int(os.environ.get("RETENTION", 150)), os.environ.get("CLOCKS")
SITES, TENANTS, OPEN, PATH = {"ams": 4, "nyc": 3, "tyo": 3}, ("c1", "c2"), (0, 421, 429, 503), "/v1/streams/{}/batches"
SUMS = "SELECT COUNT(*) AS n, SUM(v) AS total, {tag} AS tag FROM "
TEXTS = {  # name: further options, text
    "keyed": (", tenant_column = 'who'", "SELECT who, k, v FROM rules"),
    "plain": ("", SUMS + "measurements"),
    "waits": (", allowed_lateness = '4 s'", SUMS + "measurements"),
    "hop": ("", SUMS + "HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND)"),
    "days": ("", SUMS + "HOP(TABLE kv, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' DAY)"),
    "newest": ("", SUMS + "LATEST(TABLE kv, DESCRIPTOR(ts), DESCRIPTOR(k))"),
    "local": ("", SUMS + "measurements WHERE site = 'ams'"),
    "leaves": (", leave_out_after = '6 s'", SUMS + "HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECOND)"),
    "joined": ("", SUMS + "(SELECT r.v FROM measurements m JOIN rules r ON m.k = r.k)"),
    "owned": (", tenant_column = 'who'", "SELECT who, COUNT(*) AS n, SUM(v) AS total FROM measurements GROUP BY who ORDER BY who"),
    "large": ("", "SELECT v FROM measurements WHERE k < 0 ORDER BY v")}
LANTERNETS = ("region_health", "worst_prefixes", "anomalies")
create = lambda name, kind, tag: f"CREATE OR REPLACE QUERY {name} WITH (retention = '1 d'{TEXTS[kind][0]}) AS {TEXTS[kind][1].format(tag=tag)};\n"
SQL = re.sub(r"(rtt_us  BIGINT).*\n\)", r"\1, k BIGINT, v BIGINT, who VARCHAR) WITH (retention = '1 d')", LANTERNET, count=1) + """
CREATE VIEW kv AS SELECT ts, k, v FROM measurements WHERE k >= 0;
CREATE TABLE rules (who VARCHAR NOT NULL, k BIGINT, v BIGINT, PRIMARY KEY (who, k)) WITH (tenant_column = 'who');
CREATE TABLE cells (k BIGINT PRIMARY KEY, v BIGINT); CREATE TABLE sheet (k BIGINT PRIMARY KEY, v BIGINT);
""" + "".join(create(name, name, 0) for name in TEXTS)

ids, dice, over, ended = itertools.count(1), random.Random(SEED), threading.Event(), threading.Event()
record = {kind: [] for kind in "batches audited exports changes reads answers viewers faults events versions swaps stalls".split()}
batches, audited, exports, changes, reads, answers, viewers, faults, events, versions, swaps, stalls = record.values()
counts, broken, refusals, audited_to = collections.Counter(), collections.defaultdict(list), collections.Counter(), {}
shuffled = lambda some: random.sample(list(some), len(some))
before = lambda moment: [(*what, f"+{moment - at} ms") for at, *what in events if at <= moment][-3:]
during = lambda a, b: [f for f in faults if f["began"] <= b and a <= f.get("settled", 1 << 60)]
was_stalled = lambda a, b: any(x <= b and a <= y for x, y in stalls)


def check(promise, held, *what):
    counts[promise] += 1
    if not held: broken[promise].append(what)
    return held


def note(*what):
    events.append((now(), *what)); say(now(), *what)


def worker(job, *arguments):
    def guarded():
        try: job(*arguments)
        except Exception: check("the script works", False, traceback.format_exc()[-700:]); traceback.print_exc()
    return spawn(guarded)


def witness():
    """Notes when this script itself stood still."""
    while True:
        began = now(); time.sleep(.02)
        if now() - began > 200: stalls.append((began, now()))


# The ways in

def connect(port, seconds):
    return socket.create_connection(("127.0.0.1", port), seconds)


def hang_up(connection):
    """A request that has not reached its node is withdrawn, so that the network can't deliver it later."""
    if struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))[0]: connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()


def head(method, path, token, headers):
    return "".join([f"{method} {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token or c.token}\r\n", *(f"{k}: {v}\r\n" for k, v in headers.items()), "\r\n"]).encode()


def take(file, size):
    if len(data := file.read(size)) < size: raise OSError("closed")
    return data


def pipeline(node, method, path, bodies, seconds, headers={}, token=None):
    """Sends all the requests before it reads a reply. Gives each one's status and reply, or 0."""
    replies = []
    try:
        connection = connect(c.ports[node], seconds)
        try:
            connection.sendall(b"".join(head(method, path, token, {**headers, "Content-Length": len(body)}) + body for body in bodies))
            with connection.makefile("rb") as file:
                for _ in bodies:
                    status, fields = int(take(file, 12)[9:]), (file.readline(), http.client.parse_headers(file))[1]
                    if "Content-Length" in fields: text = take(file, int(fields["Content-Length"]))
                    else: text = b"".join(iter(lambda: take(file, int(file.readline() or "x", 16) + 2)[:-2], b""))
                    replies.append((status, json.loads(text)))
                    if status >= 400: check("C1 an error has its cause", "error" in replies[-1][1], node, path, replies[-1])
                    if status in (429, 503):
                        check("C2 429 and 503 carry Retry-After", "Retry-After" in fields, node, path, replies[-1])
                        refusals[status, re.sub(r"\d+|\b(ams|nyc|tyo)\b", "N", replies[-1][1].get("error", ""))[:110]] += 1
        finally: hang_up(connection)
    except (OSError, ValueError): pass
    return replies + [(0, {})] * (len(bodies) - len(replies))


def ask(node, path, body=None, seconds=8, method=None, token=None):
    text = "" if body is None else body if isinstance(body, str) else json.dumps(body)
    return pipeline(node, method or ("GET" if body is None else "POST"), "/v1/" + path, [text.encode()], seconds, token=token)[0]


def by_socket(node, path, bodies, headers):
    replies = [(0, {})] * len(bodies)
    frame = lambda kind, data: bytes([0x80 | kind]) + (bytes([128 + len(data)]) if len(data) < 126 else b"\xfe" + struct.pack(">H", len(data))) + bytes(4) + data
    try:
        with connect(c.ports[node], 8) as connection, connection.makefile("rb") as file:
            connection.sendall(head("GET", path, None, {"Upgrade": "websocket", "Connection": "Upgrade", "Sec-WebSocket-Version": 13, "Sec-WebSocket-Key": base64.b64encode(bytes(16)).decode()}))
            if take(file, 12)[9:] != b"101": return replies
            file.readline(); http.client.parse_headers(file)
            connection.sendall(b"".join([frame(1, f"{k}: {v}".encode()) for k, v in headers.items()] + [frame(1, body) for body in bodies]))
            while (0, {}) in replies:
                kind, size = take(file, 2)
                data = take(file, size if size < 126 else int.from_bytes(take(file, 2 if size == 126 else 8), "big"))
                if kind == 0x88: break
                if kind == 0x81 and check("W2 W4 a reply has its batch's number", (reply := json.loads(data))["batch"] < len(bodies) and not replies[reply["batch"]][0], reply):
                    replies[reply["batch"]] = reply["status"], reply
    except OSError: pass
    return replies


def binary(batch):
    varint = lambda n: bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)
    text = lambda value: varint(len(value.encode())) + value.encode()
    body = b"\1" + text(batch["source"]) + varint(batch["from"]) + varint(batch["until"] - batch["from"]) + bytes([batch.get("last", 0)]) + varint(len(batch["rows"]))
    for column in ("ts", "target", "rtt_us", "k", "v", "who"):
        values = [row[column] for row in batch["rows"]]
        body += b"\1" + sum((value is None) << k for k, value in enumerate(values)).to_bytes((len(values) + 7) // 8, "little") if None in values else b"\0"
        if column == "who": body += b"".join(map(text, values))
        elif column == "target":
            for address in map(ipaddress.ip_address, values):
                body += struct.pack("<BI", 32, int(address)) if address.version == 4 else struct.pack("<BQQ", 161, int(address) >> 64, int(address) % 2**64)
        else: body += b"\0\x08" + b"".join(struct.pack("<Q", value or 0) for value in values)
    return body


def by_postgres(node, messages, seconds, token=None):
    """Sends simple queries in turn. Gives 200 and the last rows, or 503 and the error, or 0."""
    message = lambda kind, data: kind + struct.pack(">I", len(data) + 4) + data
    try:
        connection = connect(postgres[node], seconds)
        try:
            connection.sendall(message(b"", b"\0\3\0\0user\0a\0\0"))
            left, rows = list(messages), []
            with connection.makefile("rb") as file:
                while True:
                    kind, size = struct.unpack(">cI", take(file, 5)); data = take(file, size - 4)
                    if kind == b"R" and data == b"\0\0\0\3": connection.sendall(message(b"p", (token or c.token).encode() + b"\0"))
                    if kind == b"T": names, rows = [name.decode() for name in re.findall(rb"(?s)([^\0]+)\0.{18}", data[2:])], []
                    if kind == b"D":
                        values, at = [], 2
                        while at < len(data):
                            length = struct.unpack_from(">i", data, at)[0]; value = data[at + 4:at + 4 + length].decode(); at += 4 + max(length, 0)
                            values.append(None if length < 0 else {"t": True, "f": False}.get(value, int(value) if value.lstrip("-").isdigit() else value))
                        rows.append(dict(zip(names, values)))
                    if kind == b"E":
                        fields = {part[:1]: part[1:] for part in data.decode().split("\0")}
                        refusals["PostgreSQL " + fields["C"], re.sub(r"\d+|\b(ams|nyc|tyo)\b", "N", fields["M"])[:110]] += 1
                        return 400 if fields["C"][:2] in ("42", "28", "22", "XX") else 503, {"error": fields["C"] + " " + fields["M"]}
                    if kind == b"Z" and not left: return 200, {"rows": rows}
                    if kind == b"Z": connection.sendall(message(b"Q", left.pop(0).encode() + b"\0"))
        finally: hang_up(connection)
    except OSError: return 0, {}


def select(text, token=None):
    node, way = random.choice([nodes[k] for nodes in c.at.values() for k in range(2)]), random.choice(["http", "postgres"])
    return node, way, *(ask(node, "select", text, 40, token=token) if way == "http" else by_postgres(node, [text], 40, token))


# Senders

TARGETS = ["10.0.0.1", "10.0.1.7", "10.1.0.9", "192.0.2.3", "2001:db8:1::5"]


def rows(begin, until, count=5):
    """Keys go out of use after 20 s, so a table has rows that only it remembers."""
    return [dict(ts=random.randrange(begin, until), target=random.choice(TARGETS), rtt_us=random.choice([None, 0, *(random.randrange(1000, 90_000) for _ in range(8))]),
                 k=(begin // 1000 - first) // 20 * 10 + random.randrange(10), v=next(ids), who=random.choice([*TENANTS, "C1"])) for _ in range(count)]


def offer(entry, node, way="post"):
    """Earlier batches of the same site may go ahead of it on its connection."""
    is_plain = lambda e: e["stream"] == "measurements" and e["kind"] in ("sticky", "hedges", "backlog")
    if not is_plain(entry): way = "post"
    group = [e for e in batches[-60:] if e["site"] == entry["site"] and e["answers"] and is_plain(e) and e["batch"]["source"] == entry["batch"]["source"]][-2:] * (way in ("socket", "pipeline")) + [entry]
    bodies = [binary(e["batch"]) if way == "binary" else json.dumps({**e["batch"], "rows": e["batch"]["rows"] if e["kind"] == "faulty" else shuffled(e["batch"]["rows"])}).encode() for e in group]
    headers = {**entry["headers"], **{"Content-Type": "application/vnd.braid.batch", "Braid-Columns": "ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT, k BIGINT, v BIGINT, who VARCHAR"}} if way == "binary" else entry["headers"]
    entry["offers"].append((node, now(), way))
    path = PATH.format(entry["stream"])
    for e, (status, reply) in zip(group, by_socket(node, path, bodies, headers) if way == "socket" else pipeline(node, "POST", path, bodies, 8, headers)):
        if status not in OPEN: e["answers"].append((status, reply, now(), node, way))


def deliver(site, kind, batch, order, patience, headers={}, at_once=1, stream="measurements", way=None):
    batches.append(entry := dict(site=site, kind=kind, batch=batch, headers=headers, answers=[], offers=[], stream=stream))
    for turn, node in enumerate(itertools.cycle(order)):
        thread = worker(offer, entry, node, way or random.choice(["post", "binary", "socket"]))
        end = time.time() + (patience if turn < 8 else 2) * (turn + 1 >= at_once)
        while time.time() < end and not entry["answers"] and thread.is_alive(): thread.join(.05)
        if entry["answers"]: return entry
        if ended.is_set(): sys.exit()
        time.sleep(.3 * (turn >= len(order)))


def probe(site, index):
    nodes, home, until = c.at[site], index % 3, now() - 1
    kind, patience, headers = [("sticky", 1, {}), ("hedges", .2, {"Braid-Failover-Ms": "1000"})][index % 2]
    while True:
        begin, until = until, min(max(now(), until + 1), until + 200_000)
        made = rows(begin, until) if index < 8 else [dict(ts=begin, prefix=random.choice(["10.0.0.0/16", "10.1.0.0/24", "2001:db8::/32"]), kind="announce", origin_as=next(ids), as_path=None)
                                                     for _ in range(random.random() < .01)]
        entry = deliver(site, kind, {"source": f"{site}-probe-{index}", "from": begin, "until": until, "rows": made}, nodes[home:] + nodes[:home], patience, headers,
                        stream="measurements" if index < 8 else "route_changes", way=["post", "binary", "socket", "pipeline", "post"][index // 2])
        home = index % 3 if kind == "hedges" or random.random() < .05 else nodes.index(entry["answers"][0][3])
        time.sleep(max(0, until / 1000 + .3 - time.time()))


def odd_sender(site):
    while not over.wait(.5):
        kind, order, n = random.choice("backlog backlog rival keyed bare dated faulty relay refused resend back mixed long ancient".split()), shuffled(c.at[site]), next(ids)
        until = now() - random.choice([0, 500, random.randrange(7000), -random.randrange(6000)])
        span = lambda back=0, count=3: {"source": f"o{n}", "from": until - back - 1200, "until": until - back, "last": True, "rows": rows(until - back - 1200, until - back, count)}
        unstamped = lambda: {"source": f"once-{n % 30}", "rows": [{k: v for k, v in row.items() if k != "ts"} for row in rows(now(), now() + 1, 1)]}
        if until - 4000 < first * 1000: continue
        if site == "nyc" and not sum(e["kind"] == "large" for e in batches if e["batch"].get("from", 0) > now() - 150_000):
            begin = now() // 1000 * 1000 + 2000
            deliver(site, "large", {"source": f"large-{n}", "from": begin, "until": begin + 1000, "last": True, "rows": [{**row, "k": -1} for row in rows(begin, begin + 1000, 10_050)]}, order, 4)
        if kind == "backlog": deliver(site, kind, span(), order, .5, at_once=random.choice([1, 3]))
        if kind == "mixed": deliver(site, kind, {**(batch := unstamped()), "rows": span()["rows"] + batch["rows"]}, order, 1, {"Idempotency-Key": str(n)}, 3)
        if kind == "long" and (begin := until - random.randrange(1000 * RETENTION - 55_000)) > first * 1000 and begin < until:
            deliver(site, kind, {**span(), "from": begin, "rows": rows(begin, until, 6)}, order, 1, at_once=2)
        if kind == "ancient" and until - (age := 1000 * RETENTION + random.randrange(-6000, 2000)) > first * 1000 + 2000: deliver(site, kind, span(age), order, 9)
        if kind == "keyed": deliver(site, kind, unstamped(), order, 1, {"Idempotency-Key": str(n)}, 3)
        if kind == "dated": deliver(site, kind, {"source": f"once-{n % 30}", "rows": [{**row, "x": n} for row in span()["rows"]]}, order, 1, at_once=3)
        if kind == "relay": deliver(site, kind, {**(batch := span()), "rows": [{**row, "source": f"via-{row['v'] % 3}"} if row["v"] % 3 else row for row in batch["rows"]]}, order, 1, at_once=2)
        if kind == "bare":
            batches.append(entry := dict(site=site, kind=kind, batch=unstamped(), headers={}, answers=[], offers=[], stream="measurements")); offer(entry, order[0])
        if kind == "faulty":
            batch = span(count=5); batch["rows"][1]["rtt_us"] = "slow"; batch["rows"][3]["rtt"] = batch["rows"][3].pop("rtt_us") or 1
            deliver(site, kind, batch, order, 1, at_once=2)
        if kind == "refused": deliver(site, kind, random.choice([{**span(), "from": until - 400_000}, span(-60_000)]), order, 1, at_once=2)
        if kind == "rival":
            for thread in [worker(deliver, site, kind, span(random.choice([0, 0, 700, 1400])), shuffled(order), 1) for _ in range(3)]: thread.join()
        if kind == "resend":
            for entry in random.sample([e for e in batches[-3000:] if e["kind"] not in ("sticky", "hedges")] + batches[-5:], 3):
                if entry["kind"] not in ("bare", "refused", "ancient") and entry["answers"] and entry["offers"][0][1] > now() - 40_000:
                    offer(entry, random.choice(c.at[entry["site"]]), random.choice(["post", "binary", "socket"]))
        if kind == "back" and (lines := export(order[0], this_window() - 9, this_window() - 4)):
            for line in shuffled([line for line in lines if "one_off" in line or line["source"][0] == "o"])[:3] + lines[:1]:
                status, reply = ask(order[1], "streams/measurements/batches", line)
                if status not in OPEN: check("S25 an exported line is taken back", status == 200, line["source"], line["rows"][:1], status, reply, before(now()))


def export(node, a, b, more="", stream="measurements"):
    status, text = c.call(node, PATH.format(stream) + f"?from={a}&to={b}{more}", timeout=10)
    check("S14 O15 an export is given or put off", status in (200, *OPEN), node, a, b, status, text, before(now()))
    lines = [json.loads(line) for line in text.splitlines()] if status == 200 else []
    return lines if status == 200 and not any("error" in line for line in lines) else None


def auditor(site, stream):
    """Exports every window once, with its arrivals, before it can expire."""
    audited_to[site, stream] = first - 3
    while not ended.wait(1):
        a = audited_to[site, stream] + 1; b = min(a + 15, this_window() - 3)
        if a <= b and (lines := export(random.choice(c.at[site]), a, b, "&sealed=true&arrivals=true", stream)) is not None:
            for line, row in ((line, row) for line in lines for row in line["rows"]):
                at = line.get("arrived", 0) if row["ts"] // 1000 in line["late_windows"] else row["ts"] // 1000
                if a <= at <= b: audited.append({"source": line["source"], **row, "at": at, "site": site, "stream": stream})
            audited_to[site, stream] = b


# Tables

def writer(number):
    """It has pairs of keys of its own, gives up on a change after 3 s, and goes on with the next. Its `who` is a tenant's, whose token it uses, or not."""
    who = [*TENANTS, "staff", "staff", "staff"][number]
    while not over.wait(random.random() * (2 if who in TENANTS else .7)):
        key, value = (this_window() - first) // 40 * 20 + number, random.choice([None, next(ids), next(ids)])
        way, node, token = random.choice("sql sql rows postgres transaction rollback dry".split()[:7 - (who in TENANTS)]), random.choice(c.nodes), tokens.get(who)
        statements = [f"INSERT INTO rules VALUES ('{who}', {k}, {value})" for k in (key, key + 1000)] if value else random.choice(
            [[f"DELETE FROM rules WHERE k % 1000 = {key}"], [f"DELETE FROM rules WHERE who = '{who}' AND k = {k}" for k in (key, key + 1000)]])
        change = dict(table="rules", key=key, value=value, sent=now(), status=0, node=node, way=way, window=None, text=statements[0][:32])
        if way not in ("rollback", "dry"): changes.append(change)
        if way == "rows" and value: status, reply = ask(node, "tables/rules/rows", [dict(who=who, k=k, v=value) for k in (key, key + 1000)], 3, token=token)
        elif way in ("sql", "rows", "dry"): status, reply = ask(node, "sql" + "?dry_run=true" * (way == "dry"), ";".join(statements), 3, token=token)
        else: status, reply = by_postgres(node, [";".join(statements)] if way == "postgres" else ["BEGIN", *statements, "COMMIT" if way == "transaction" else "ROLLBACK"], 3, token)
        check("K9 H23 N5 a change is taken or put off", status in (200, *OPEN) or (way, status) == ("dry", 409), way, who, status, reply, before(now()))
        change.update(got=now(), window=reply.get("from_window"), status=status)
        if status != 200: time.sleep(1.2)


def loader():
    """Replaces a whole table, whose keys differ each time."""
    while not over.wait(random.random()):
        value, node = next(ids), random.choice(c.nodes)
        changes.append(change := dict(table="sheet", key=0, value=value, sent=now(), status=0, node=node, keys=sorted(random.sample(range(12), 4))))
        status, reply = ask(node, "tables/sheet/rows", [dict(k=k, v=value) for k in change["keys"]], 3, "PUT")
        check("K14 a load is taken or put off", status in (200, *OPEN), status, reply, before(now()))
        change.update(got=now(), status=status)
        if status != 200: time.sleep(1.2)


def swapper():
    """Several race to raise one count. Each value also names the swap that wrote it."""
    while not over.wait(random.random()):
        status, reply = ask(random.choice(c.nodes), "tables/cells/rows")
        if status != 200: continue
        was = (reply["rows"] or [None])[0]
        swaps.append(swap := dict(read=now(), before=was and was["v"], after=((was["v"] // 10**7 if was else 0) + 1) * 10**7 + next(ids), node=random.choice(c.nodes), status=0))
        swap["status"], reply = ask(swap["node"], "tables/cells/swap", [was, dict(k=0, v=swap["after"])], 5)
        swap["got"] = now()
        check("K9 a swap is taken, refused or put off", swap["status"] in (200, 409, *OPEN), swap, reply)


def table_reader():
    while not over.wait(.4):
        table, way, node, asked = random.choice(["rules", "rules", "sheet"]), random.choice(["rows", "rows", "pages", "select"]), random.choice(c.nodes), now()
        who = random.choice([None, None, None, *TENANTS]) if table == "rules" and way != "pages" else None
        if way == "select": node, way, status, reply = select("SELECT * FROM " + table, tokens.get(who))
        else: status, reply = ask(node, f"tables/{table}/rows" + "?page=first" * (way == "pages"), token=tokens.get(who))
        found = reply.get("rows")
        while status == 200 and reply.get("next_page"):
            status, reply = ask(node, f"tables/{table}/rows?page={reply['next_page']}"); found += reply.get("rows", [])
        check("K11 H6 H20 a table's read is answered or put off", status in (200, 410, *OPEN), node, way, who, status, reply, before(now()))
        if status == 200: reads.append(dict(table=table, node=node, way=way, who=who, asked=asked, got=now(), rows=found))


# Readers

class Viewer:
    """A console. It resumes by `from` or `Last-Event-ID`, or reads several queries on one connection."""

    def __init__(self, node, queries, start, who=None, until=1 << 60, life=None):
        self.node, self.start, self.who, self.until, self.life, self.is_over = node, start, who, until, life, False
        self.windows, self.statuses, self.ends = {query: [] for query in queries}, [], []
        viewers.append(self); self.thread = worker(self.listen)

    def next(self, query):
        return self.windows[query][-1]["window"] + 1 if self.windows[query] else self.start

    def is_done(self):
        return self.is_over or ended.is_set() or min(map(self.next, self.windows)) > self.until

    def listen(self):
        while not self.is_done():
            query, heard = next(iter(self.windows)), 0
            if len(self.windows) > 1: path, headers = "/v1/windows?queries=" + ",".join(f"{q}:{self.next(q)}" for q in self.windows), {}
            elif self.windows[query]: path, headers = f"/v1/queries/{query}/windows?from={self.start}", {"Last-Event-ID": str(self.next(query) - 1)}
            else: path, headers = f"/v1/queries/{query}/windows?from={self.start}", {}
            try:
                with c.request(self.node, path, headers=headers, token=tokens.get(self.who), timeout=3) as reply:
                    if reply.status not in (200, *OPEN): self.ends.append((now(), reply.status, reply.read().decode()))
                    for kind, data in server_events(reply):
                        heard = data["got"] = now()
                        if self.is_done(): return
                        if kind == "window": self.windows[data["query"]].append(data)
                        if kind == "end": self.ends.append((now(), "end", data)); heard = 0
                        if kind == "status": self.statuses.append((heard, data["query"], self.next(data["query"]), data["stale"], data.get("waiting_for")))
            except (OSError, http.client.HTTPException): pass
            if heard and not self.life and not ended.is_set():
                check("R10 R12 a sound node neither closes a stream nor falls silent", any(self.node in f["victims"] for f in during(heard, now())) or was_stalled(heard, now()), self.node, query, heard, now(), before(now()))
            time.sleep(.5)


def reader(kind):
    while not over.wait({"raw": 3, "results": 2}.get(kind, 1.5)):
        node, asked = random.choice(c.nodes), now()
        a = max(first, random.choice([asked // 1000 - 6, random.randint(asked // 1000 - 45, asked // 1000), random.randint(first, asked // 1000) if kind in ("raw", "results") else asked // 1000 - 9]))
        if kind == "export" and (lines := export(node, a, a + 4, random.choice(["", "&sealed=true"]))):
            exports.append(dict(node=node, asked=asked, a=a, b=a + 4, site=node[:3], rows=[(row["v"], row["ts"] // 1000 in line["late_windows"]) for line in lines for row in line["rows"]]))
        if kind == "replay":
            (viewer := Viewer(node, [random.choice([*TEXTS, *LANTERNETS])], a, until=a + 3)).thread.join(5); viewer.is_over = True
        if kind == "raw": ask_raw(a, a + 6)
        if kind == "results": ask_results(query := random.choice([q for q in TEXTS if q != "large"]), a, a + random.choice([3, 20]), random.choice([None, *TENANTS]) if "tenant" in TEXTS[query][0] else None)


def ask_raw(a, b):
    asked = now()
    node, way, status, reply = select(f"SELECT v, late FROM measurements WHERE ts >= to_timestamp({a}) AND ts < to_timestamp({b + 1})")
    check("H6 H9 H20 a question is answered or put off", status in (200, *OPEN), node, way, status, reply, before(now()))
    if status == 200: answers.append(dict(about=None, node=node, way=way, asked=asked, a=a, b=min(b, asked // 1000), site=None, rows=[(row["v"], row["late"]) for row in reply["rows"]]))
    return status == 200


def ask_results(query, a, b, who=None, life=None):
    asked = now()
    node, way, status, reply = select(f"SELECT epoch(window_time)::BIGINT AS w, * FROM {query} WHERE window_time >= to_timestamp({a}) AND window_time < to_timestamp({b + 1})", tokens.get(who))
    check("H6 H9 H20 a question is answered or put off", status in (200, *OPEN), node, way, query, status, reply, before(now()))
    if status == 200: answers.append(dict(about=query, node=node, way=way, asked=asked, a=a, b=min(b, asked // 1000 - 1), who=who, life=life, rows=reply["rows"]))
    return status == 200


# Analysts and operators

def order(path, body, method=None):
    """Asks one node after another until the answer is final. Gives that node too."""
    while not ended.is_set():
        status, reply = ask(node := random.choice(c.nodes), path, body, 45, method)
        if status not in OPEN: return node, status, reply
        time.sleep(.5)
    sys.exit()


def replacer():
    while not over.wait(random.uniform(3, 12)):
        name, tag = random.choice([name for name in TEXTS if "{tag}" in TEXTS[name][1]]), next(ids)
        versions.append(version := dict(query=name, tag=tag, sent=now()))
        node, status, reply = order("sql", create(name, name, tag))
        if status == 200: version.update(first=reply["queries"][0]["first_window"], got=now())
        else: refusals[status, reply["error"][:110]] += 1
        check("Q6 a replacement is taken, or refused for a reason of state", status in (200, 409), name, status, reply, before(now()))


def slicer():
    while not over.wait(random.uniform(5, 25)):
        query, slices = random.choice(["anomalies", "worst_prefixes", "newest", "joined", "owned", "days"]), random.choice([1, 1, 2, 3])
        status, plan = ask(random.choice(c.nodes), f"queries/{query}/explain")
        if stages := [stage["stage"] for stage in plan.get("stages", []) if stage["splittable"]]:
            note("slice", query, slices, order("slices/" + query, dict(stage=random.choice(stages), slices=slices), "PUT")[1])


def remaker():
    """Makes one query and one table again and again. Neither may show anything of its last life."""
    while not over.wait(2):
        kind, tag = random.choice(["plain", "local", "newest", "hop", "waits"]), next(ids)
        start = max(first + 1, this_window() - random.choice([5, 20, 50, random.randrange(SECONDS), random.randrange(SECONDS)])) if kind != "newest" else None
        node, status, reply = order("sql" + f"?from={start}" * bool(start), create("again", kind, tag) + "CREATE TABLE scratch (k BIGINT PRIMARY KEY, v BIGINT)")
        if status == 200:
            life = dict(kind=kind, tag=tag)
            shown = ask(node, "queries/again")
            if shown[0] not in OPEN: check("O22 a node has what it confirms", shown[0] == 200 and f"{tag} AS tag" in shown[1]["sql"], node, shown, before(now()))
            start = reply["queries"][0]["first_window"]
            others = [at for at in random.sample(c.nodes, 3) if f"{tag} AS tag" in ask(at, "queries/again", seconds=1)[1].get("sql", "")]
            some = [Viewer(at, ["again"], start, life=life) for at in (node, *others)]
            if check("K9 a new table takes rows", (put := order("sql", f"INSERT INTO scratch VALUES ({tag}, 1)"))[1] == 200, put, before(now())):
                got = order("tables/scratch/rows", None)
                check("K11 Q26 a new table has just its own rows", got[2].get("rows") == [dict(k=tag, v=1)], put, got, before(now()))
            check("Q7 H5 a new query gives windows", eventually(lambda: some[0].next("again") > min(start + 60, max(start + 4, this_window() - 9)) or ended.is_set(), 150), life, start, some[0].ends, before(now()))
            for _ in range(2): ask_results("again", start, max(start, some[0].next("again") - 1), life=some[0])
            for viewer in some: viewer.is_over = True
        else: refusals[status, reply["error"][:110]] += 1
        for path, body, method in (("queries/again", None, "DELETE"), ("sql", "DROP TABLE IF EXISTS scratch", None)):
            while (dropped := order(path, body, method))[1] == 409: refusals[409, dropped[2]["error"][:110]] += 1; time.sleep(1)
            check("Q26 a drop is taken", dropped[1] in (200, 404), dropped)


def guard():
    """Revokes a token now and then, and tries tokens where they must not work."""
    revoked, spare = [], [name for name in tokens if name.startswith("spare")]
    while not over.wait(.7):
        if spare and random.random() < .015:
            _, status, reply = order("revocations", {"token": (name := spare.pop())})
            if check("X5 a token is revoked", status == 200, reply): revoked.append((name, now()))
        node = random.choice(c.nodes)
        for name, at in random.sample(revoked, min(1, len(revoked))):
            has_spread = now() > 3000 + max([at, *(f.get("settled", 1 << 60) for f in during(at - 1000, at + 3000))])
            if has_spread and (status := ask(node, "queries", token=tokens[name], seconds=2)[0]): check("X1 X5 X6 a revoked token gets nothing", status in (401, 503), node, name, at, status, before(now()))
        promise, token, path, body, due = random.choice([
            ("N2", "c1", "queries/plain", None, 404), ("N2", "c1", "tables/sheet/rows", None, 404), ("N2", "c2", "status", None, 403), ("N5", "c1", "sql", "INSERT INTO rules VALUES ('c2', 1, 1)", 403),
            ("N5", "c1", "sql", "DROP QUERY owned", 403), ("X2", "read", "sql", "DELETE FROM rules", 403), ("X2 X3", "ingest", "tables/rules/rows", None, 403), ("X1", "forged", "queries", None, 401),
            ("Q4", "admin", "sql", "CREATE QUERY bad AS SELECT RANDOM() AS r FROM measurements", 400), ("Q26", "admin", "sql", "DROP TABLE rules", 409),
            ("C1", "admin", "streams/measurements/batches", "{", 400), ("Q5 K12", "admin", "sql", "DELETE FROM rules; INSERT INTO rules VALUES (NULL, 1, 1)", 400)])
        status, reply = ask(node, path, body, 2, token=tokens[token])
        if status not in OPEN: check(promise + " a request that must be refused is", status == due, node, path, body, status, reply, before(now()))


def add_column():
    if not over.wait(SECONDS * .4): check("Q14 a column is added", (done := order("sql", "ALTER STREAM measurements ADD COLUMN x BIGINT"))[1] == 200, done); note("added a column")


# Faults

def begin(kind, node):
    """Starts a fault of one node, and gives what ends it."""
    if kind == "stop": c.processes[node].terminate(); c.processes.pop(node).wait()
    if kind in ("kill", "wipe", "old"): c.kill(node)
    if kind in ("wipe", "old"): c.wipe(node)
    if kind == "old": restore_disk(node)
    if kind == "power": c.lose_power([node])
    if kind == "damage":
        c.kill(node)
        for path in (path for path in glob.glob(c.data(node) + "/**", recursive=True) if os.path.isfile(path) and os.path.getsize(path) > 20_000 and "/catalog/" not in path and dice.random() < .5):
            with open(path, "r+b", 0) as file: at = dice.randrange(os.path.getsize(path)); os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 16]), at)
    if kind == "failed":
        c.fail_disk(node); eventually(lambda: node in c.exited(), 6)
        c.kill(node); c.remount(node)
    if kind == "pause": c.pause(node); return lambda: c.resume(node)
    if kind == "full":
        subprocess.run(f"fallocate -l $(df --output=avail -B1 {node} | tail -1) {node}/filler; cat /dev/zero >{node}/rest", shell=True, stderr=subprocess.DEVNULL)
        return lambda: subprocess.run(["rm", "-f", node + "/filler", node + "/rest"])
    if kind == "frozen":
        need(os.path.ismount(node), "the node has no disk of its own")
        at_end.append(thaw := lambda: subprocess.run(["fsfreeze", "-u", node], capture_output=True))
        subprocess.run(["fsfreeze", "-f", node], check=True)
        return thaw
    if kind in ("unplug", "senders"): c.unplug([node], peers=kind == "unplug")
    if kind in ("udp", "mute", "link"): c.cut([node], [dice.choice([n for n in c.nodes if n != node])] if kind == "link" else None, kind != "mute")
    if kind in ("lossy", "mtu"):
        match = "numgen random mod 100 < 30" if kind == "lossy" else "udp length > 700"
        c.nft("table ip cut { chain c { type filter hook output priority -400;\n" + "".join(f"udp {end} {c.peers[node]} {match} drop\n" for end in ("sport", "dport")) + "}\n}\n")
    if kind == "tcp":
        c.nft(f"table ip cut {{ chain o {{ type filter hook output priority -400;\nmeta skgid {c.ports[node]} tcp dport {c.peer_ports(c.nodes)} meta mark set 7\n}}\n"
              f"chain i {{ type filter hook input priority -400;\nmeta mark 7 drop\ntcp sport {c.peers[node]} drop\ntcp dport {c.peers[node]} drop\n}}\n}}\n")
    return c.heal if node in c.processes else lambda: c.start(node)


def storm(fault):
    """Faults of up to three nodes overlap, often at one site. One disk is lost at most."""
    healers, end, nodes = {}, time.time() + 22, dice.choice([c.nodes, *c.at.values()])
    loss_at = end - dice.uniform(4, 22) if fault["kind"] == "disk-storm" else end
    while time.time() < end:
        node, kind = dice.choice(nodes), dice.choice(["kill", "power", "pause", "pause", "udp", "unplug", "mute", "tcp"])
        if time.time() > loss_at and node not in healers and len(healers) < 3: kind, loss_at = dice.choice(["wipe", "old"]), end + 60
        if node in healers or len(healers) == 3: note("heal", node := dice.choice(list(healers))); healers.pop(node)()
        elif kind in ("kill", "power", "pause", "wipe", "old") or c.heal not in healers.values():
            note(kind, node); fault["victims"].append(node); healers[node] = begin(kind, node)
        time.sleep(dice.choice([0, .3, 1, 2, 4]))
    for heal in healers.values(): heal()


def strike(kind):
    trios = {t["name"]: t["members"] for t in order("trios", None)[2]["trios"]}
    node = dice.choice(dice.choice([c.nodes, [n["name"] for n in order("nodes", None)[2]["nodes"] if "_tables" in n["trios"]], [c.placer() or c.nodes[0]]]))
    site, seconds = dice.choice(["nyc", "tyo"]), dice.choice([1, 2, 4, 7, 12])
    if kind == "wipe": node = dice.choice(trios[dice.choice(list(c.at))][:2])  # These two keep the raw rows.
    if kind == "damage": node = "ams-1"
    if kind in ("dead", "replace"): node = dice.choice(trios["ams"])
    victims = c.nodes if kind.startswith("all-") else c.at[site] if kind in ("site-cut", "site-power", "suspend") else [] if "storm" in kind else [node]
    faults.append(fault := dict(kind=kind, victims=list(victims), began=now())); note(kind, victims, seconds)
    if "storm" in kind: storm(fault)
    elif kind == "all-power-and-disk":
        c.lose_power(victims); c.wipe(node); note("disk", node, is_old := dice.random() < .5)
        if is_old: restore_disk(node)
        for node in dice.sample(victims, len(victims)): c.start(node); time.sleep(dice.random() ** 3 * 3)
    elif kind == "ocean":
        a, b = dice.sample(list(c.at.values()), 2); fault["victims"] = []
        c.cut(a, b, dice.random() < .6); time.sleep(9)
        check("B10 T10 results take a detour", min(v.next("region_health") for v in standing[:3]) > this_window() - 5, a, b); c.heal()
    elif kind == "any-cuts":
        fault["victims"] = c.nodes
        for _ in range(4): note("cut", some := dice.sample(c.nodes, dice.randrange(2, 7)), both := dice.random() < .6); c.cut(some, None, both); time.sleep(dice.choice([1, 3, 7])); c.heal()
    elif kind == "trios":
        listed = [trios[site]] * (1 + (sum(t["site"] == site and not t.get("retired") for t in order("trios", None)[2]["trios"]) == 1))
        note("list", listed, str(order("sites", {**c.site(site), "ingest": listed}))[:150])
        time.sleep(dice.random() ** 2); fault["victims"] = [victim := dice.choice(c.at[site])]; note("power", victim)
        heal = begin("power", victim); time.sleep(seconds); heal()
    elif kind.endswith("-power"): c.lose_power(victims); time.sleep(seconds); c.start(*victims)
    elif kind in ("site-cut", "suspend"):
        c.cut(victims); time.sleep(10)
        problems = ask(c.at["ams"][0], "status")[1]
        if problems.get("view") == "cluster": check("O5 status names a site that is cut off", site in json.dumps(problems["problems"]), problems["problems"])
        fault["unheeded_until"] = now()
        if kind == "suspend": note("suspend", str(c.api(f"sites/{site}/suspend", {}, seconds=10, at=c.at["ams"]))[:200]); time.sleep(seconds)
        c.heal()
        if kind == "suspend": note("resume", str(order(f"sites/{site}/resume", {}))[:200])
    elif kind == "replace":
        spare = next(n for n in c.at["ams"] if n not in trios["ams"])
        order(f"nodes/{spare}/undrain", {}); note("replace", str(order(f"nodes/{node}/replace", {"with": spare}))[:200])
        time.sleep(dice.random() ** 2); fault["victims"].append(victim := dice.choice(c.at["ams"])); note("power", victim)
        heal = begin("power", victim); time.sleep(seconds); heal(); order(f"nodes/{node}/undrain", {})
    else:
        heal = begin("kill" if kind == "dead" else kind, node); time.sleep(36 if kind == "dead" else seconds)
        if kind == "dead": check("M7 a dead member's seat is lent", eventually(lambda: node not in next(t for t in order("trios", None)[2]["trios"] if t["name"] == "ams")["members"], 10, 1), node)
        heal()
    note("healed")
    lagging = lambda: [(v.node, q) for v in standing for q in v.windows if v.next(q) < this_window() - 3 - 4 * (q == "waits")]
    are_whole = lambda: not {w for n in c.nodes for w in c.warnings(n) if "ingest-history" in w or w in ("ingest-merging", "ingest-fence-stuck")}
    if not check("B6 O1 R4 R14 S5 S7 all recovers", c.ready(*c.nodes, seconds=70) and eventually(lambda: not lagging(), 60) and eventually(are_whole, 60, 1) and not c.exited(),
                 before(now()), c.exited(), lagging()[:5], {n: c.warnings(n) for n in c.nodes}):
        for words in ("status", "why-stale"): c.command(words, timeout=15)
        over.set()
    elif not broken.get(promise := "H15 history is refilled"):
        check(promise, eventually(lambda: not any("history-incomplete" in c.warnings(n) for n in c.nodes), 35, 1), before(now()), [p for p in c.problems() if "history" in str(p[0])])
    fault["settled"] = now(); note("settled")


def restore_disk(node):
    subprocess.run(f"cp -a {node}.old {c.data(node)} && sync -f {node}", shell=True, check=True)


def copy_disk(node):
    shutil.rmtree(node + ".old", ignore_errors=True)
    faults.append(fault := dict(kind="copy", victims=[node], began=now()))
    c.pause(node); subprocess.run(["cp", "-a", c.data(node), node + ".old"]); c.resume(node)
    fault["settled"] = now() + 500


# The checker

def check_batches(last):
    saved, due, won, refused = {}, collections.defaultdict(list), collections.defaultdict(list), set()
    for row in pings: check("S3 S16 S25 W3 L2 a row counts once", saved.setdefault(row["v"], row) is row, row, saved[row["v"]], before(row["ts"]))
    sent = {row["v"] for e in batches if e["stream"] == "measurements" for row in e["batch"]["rows"]}
    check("B8 no row is invented", set(saved) <= sent, sorted(set(saved) - sent)[:5])
    for e in [e for e in batches if e["offers"] and e["stream"] == "measurements"]:
        batch, good, bad = e["batch"], [a for a in e["answers"] if a[0] == 200], [a for a in e["answers"] if a[0] != 200]
        sound = [row for k, row in enumerate(batch["rows"]) if e["kind"] != "faulty" or k % 2 == 0]
        found, is_audited = [saved.get(row["v"]) for row in sound], max([e["offers"][0][1], *(a[2] for a in good[:1])]) < (last - 9) * 1000
        told = e["kind"], {**batch, "rows": batch["rows"][0]["v"]}, e["answers"][:4], e["offers"][:6], before(e["offers"][0][1])
        if e["kind"] != "bare" and is_audited: check("T9 a batch gets an answer", e["answers"], *told)
        if bad and e["kind"] == "ancient" and len(e["offers"]) > 1: continue  # It may have expired after an earlier offer saved it.
        if bad: check("S11 a refusal saved nothing", not good and not any(found), *told); refused.add(batch["rows"][0]["v"])
        if bad or e["kind"] == "refused": check("S12 S17 S24 W1 only a batch that must be is refused", all((e["kind"], a[0]) in (("rival", 409), ("refused", 422), ("ancient", 422)) for a in e["answers"]), *told)
        if not good: continue
        late, got = good[0][1]["late_windows"], good[0][2]
        if e["kind"] == "rival": won[batch["source"]].append((batch["from"], batch["until"]))
        check("S3 S17 W1 receipts agree", all((a[1]["saved"], a[1]["late_windows"]) == (len(sound), late) for a in good), *told)
        if e["kind"] == "faulty": check("S10 S20 bad rows are listed, and not saved", all("note" in a[1] or [r["row"] for r in a[1]["rejected"]] == [1, 3] for a in good) and batch["rows"][1]["v"] not in saved, *told)
        for row in filter(None, (row if "ts" in row else kept for row, kept in zip(sound, found))): due[w := row["ts"] // 1000].append((e["site"], got, row["v"], w in late))
        if not is_audited: continue
        check("B4 S2 S8 S22 S23 S26 L1 a batch is kept as receipted", all(kept and kept == {**kept, "source": batch["source"], **row, "site": e["site"]} and (kept["at"] != kept["ts"] // 1000) == (kept["ts"] // 1000 in late)
              for row, kept in zip(sound, found)), *told, found[:3])
        if late: check("L2 L3 a late row arrives by its receipt", all(row["at"] <= got // 1000 for row in found if row and row["ts"] // 1000 in late), *told, found[:3])
        if e["kind"] in ("keyed", "bare"): check("S15 a row gets the site's time, and is not late", not late and found[0] and e["offers"][0][1] - 200 <= found[0]["ts"] <= got + 200, *told, found)
        if e["kind"] in ("sticky", "hedges") and got > (first + 10) * 1000 and not was_stalled(batch["from"], got) and all(f["kind"] in SINGLE + ["dead"] for f in during(batch["from"] - 10_000, got)):
            check("S9 S13 T4 a sound probe is not late through one fault", not late, *told)
    for source, spans in won.items(): check("S4 saved rivals don't overlap", all(a[1] <= b[0] for a, b in itertools.pairwise(sorted(spans))), source, spans)
    for e, answer in ((e, a) for e in batches for a in e["answers"] if a[0] == 409 and a[2] < (last - 9) * 1000):
        check("S4 a 409 has a saved rival", any(a < e["batch"]["until"] and e["batch"]["from"] < b for a, b in won[e["batch"]["source"]]), answer, before(answer[2]))
    for what, given in (("S14 an export", exports), ("H4 H8 H9 an answer", [a for a in answers if not a["about"]])):
        for x in given:
            lacking = {(v, late) for w in range(x["a"], x["b"] + 1) for site, got, v, late in due[w] if got < x["asked"] and x["site"] in (None, site)} - set(x["rows"])
            check(what + " has every row with a receipt", not lacking, {**x, "rows": len(x["rows"])}, before(x["asked"]), len(lacking), [(late, saved.get(v)) for v, late in sorted(lacking)[:3]])
            strangers = [v for v, _ in x["rows"] if v in refused or v not in saved and x["asked"] < (last - 30) * 1000]
            check(what + " has only saved rows, once", len(set(x["rows"])) == len(x["rows"]) and not strangers, {**x, "rows": strangers}, before(x["asked"]))


@functools.cache
def prefix_of(target):
    return ipaddress.ip_network((target, 48 if ":" in target else 24), strict=False)


@functools.cache
def counted(w, out, lateness=0):
    return [row for row in by_window[w] if row["at"] <= w + lateness and row["site"] not in out]


@functools.cache
def groups(w, out):
    found = collections.defaultdict(list)
    for row in counted(w, out):
        if row["rtt_us"] != 0: found[PLACES[row["site"]][0], prefix_of(row["target"])].append(row)
    return {key: (some, [row["rtt_us"] for row in some if row["rtt_us"]]) for key, some in found.items()}


def lanternet(query, w, out):
    merged, result, by_address = collections.defaultdict(lambda: ([], [])), [], lambda prefix: (prefix.version, prefix)
    for key, (some, times) in groups(w, out).items():
        merged[key[query == "worst_prefixes"]][0].extend(some); merged[key[query == "worst_prefixes"]][1].extend(times)
    if query == "region_health":
        return [dict(region=region, probes=len({r["source"] for r in some}), sent=len(some), lost=len(some) - len(times), rtt_sum_us=sum(times) or None,
                     rtt_p99_ms=sorted(times)[-(-99 * len(times) // 100) - 1] // 1000 if times else None) for region, (some, times) in sorted(merged.items())]
    if query == "worst_prefixes":
        return [dict(prefix=str(prefix), regions=len({r["site"] for r in some}), sent=len(some), lost=len(some) - len(times), rtt_max_us=max(times, default=None))
                for prefix, (some, times) in sorted(merged.items(), key=lambda x: (len(x[1][1]) - len(x[1][0]), by_address(x[0]))) if len(some) > len(times)]
    for (region, prefix), (some, times) in sorted(groups(w, out).items(), key=lambda x: (x[0][0], by_address(x[0][1]))):
        past = [groups(x, out).get((region, prefix), ([], [])) for x in range(w - 30, w)]
        base_sent, answered, lost = sum(len(p[0]) for p in past), sum(len(p[1]) for p in past), len(some) - len(times)
        if len(some) < 3 or answered < 10: continue
        rtt, base = sum(times) // len(times) if times else None, sum(sum(p[1]) for p in past) // answered
        routed = sum(w - 60 <= r["at"] == r["ts"] // 1000 < w and r["site"] not in out and (net := ipaddress.ip_network(r["prefix"])).version == prefix.version and net.supernet_of(prefix) for r in routes)
        score = (min(10_000, max(0, (rtt or 0) - base) * 1000 // base) + 10 * max(0, lost * 1000 // len(some) - (base_sent - answered) * 1000 // base_sent)) * (1 + bool(routed))
        if score: result.append(dict(region=region, prefix=str(prefix), score=score, sent=len(some), lost=lost, rtt_us=rtt, base_rtt_us=base, route_changes=routed))
    return sorted(result, key=lambda row: -row["score"])[:20]


@functools.cache
def newest(out):
    state, totals, arrivals = {}, {}, collections.defaultdict(list)
    for row in pings: arrivals[row["at"]] += [row] * (row["k"] >= 0 and row["site"] not in out)
    for w in range(first - 60, last + 1):
        totals[w] = [-v for _, v in state.values()]
        for row in arrivals[w]: state[row["k"]] = max(state.get(row["k"], (0, 0)), (row["ts"], -row["v"]))
    return totals


@functools.cache
def expected(kind, w, out):
    """The rows without their tag, or None if the record doesn't say."""
    if kind in LANTERNETS: return lanternet(kind, w, out)
    own = counted(w, out, 4 * (kind == "waits"))
    if kind == "large": return [dict(v=v) for v in sorted(row["v"] for row in own if row["k"] < 0)]
    if kind == "owned": return [dict(who=who, n=len(g), total=sum(g)) for who in sorted({row["who"] for row in own}) if (g := [row["v"] for row in own if row["who"] == who])]
    if kind == "newest": values = newest(out)[w]
    elif kind == "joined":
        if ("keyed", w) not in shown: return None
        values = [rule["v"] for rule in shown["keyed", w]["rows"] for row in own if row["k"] == rule["k"]]
    elif kind == "days": return [dict(n=sum(n for n, _ in sums), total=sum(total for _, total in sums) or None) for sums in [[pane(x, out) for x in range(first - 5, w + 1)]]]
    elif kind in ("hop", "leaves"): values = [row["v"] for x in range(w - (9 if kind == "hop" else 2), w + 1) for row in counted(x, out)]
    else: values = [row["v"] for row in own if kind != "local" or row["site"] == "ams"]
    return [dict(n=len(values), total=sum(values) or None)]


@functools.cache
def pane(w, out):
    values = [row["v"] for row in counted(w, out) if row["k"] >= 0]
    return len(values), sum(values)


def check_windows(last):
    soonest = {}
    for v in standing:
        check("B6 R8 R13 Q17 all windows come, and no stream ends", min(map(v.next, v.windows)) >= last - 5 and not v.ends, v.node, v.ends[:2], {q: v.next(q) for q in v.windows})
    for v in sorted(viewers, key=lambda v: (bool(v.who), "keyed" not in v.windows)):
        if v not in standing: check("R8 O15 a kept window is given", not v.ends, v.node, list(v.windows), v.start, v.ends[:1], v.ends and before(v.ends[0][0]))
        for query, windows in v.windows.items():
            check("B2 B5 R7 R13 windows come once and in order", [e["window"] for e in windows] == list(range(v.start, v.start + len(windows))), v.node, query)
            for event in (e for e in windows if e["window"] <= last - 5):
                w, got, core, told = event["window"], event["rows"], {k: x for k, x in event.items() if k not in ("got", "late")}, (v.node, v.who, {**event, "rows": event["rows"][:4]}, before(event["window"] * 1000))
                delay, out = event["got"] - (w + 1) * 1000 - event.get("allowed_lateness_ms", 0), tuple(event.get("left_out_sites", ()))
                if not CLOCKS: check("R9 L7 late is true", delay >= 1995 if event["late"] else delay < 3000 or was_stalled(w * 1000, event["got"]) or any(v.node in f["victims"] for f in during(w * 1000, event["got"])), delay, *told)
                if v in standing: soonest[query, w] = min(delay, soonest.get((query, w), delay))
                if v.who:
                    if whole := shown.get((query, w)): check("N1 N8 a tenant gets just its rows", got == [row for row in whole["rows"] if row["who"] == v.who], *told)
                    continue
                if not v.life: check("B1 R2 R6 consoles and replays agree", shown.setdefault((query, w), core) == core, *told, {**shown[query, w], "rows": shown[query, w]["rows"][:4]})
                if query == "keyed":
                    if shown[query, w] is core: check_rules("K10 K15 a change counts from its window", got, None, lambda m: m["window"] <= w if m["window"] else m["got"] < (w - 8) * 1000, lambda m: not m["window"] and m["sent"] <= event["got"], w * 1000)
                    continue
                kind = v.life["kind"] if v.life else query
                if event.get("partial") and not v.life and w > first + 65 and kind != "days": check("R16 K6 a query keeps its past", False, *told)
                if v.life and event.get("partial") or (want := expected(kind, w, out)) is None: continue
                promise = {"waits": "L6", "newest": "Q8 Q9 K1 L4", "days": "Q28 Q31", "large": "R11", "joined": "K10", "leaves": "Q12", "hop": "Q3"}.get(kind, "R1" if kind in LANTERNETS else "Q2")
                check(f"B1 {'R15 ' * bool(out)}{promise} a window is exact", [{k: x for k, x in row.items() if k != "tag"} for row in got] == want[:10_000] and event.get("more_rows", 0) == max(0, len(want) - 10_000), *told, want[:4])
                if got and "tag" in got[0]:
                    made = [x for x in versions if x["query"] == query]
                    due = v.life["tag"] if v.life else max((x["tag"] for x in made if x.get("first", 1 << 60) <= w), default=0)
                    check("Q6 R6 a text counts from its first window", got[0]["tag"] == due or any(x["tag"] == got[0]["tag"] > due and "first" not in x for x in made), due, *told, [x for x in made if x["tag"] in (due, got[0]["tag"])])
        for got, query, w, is_stale, waiting_for in v.statuses if v in standing and not CLOCKS else []:
            overdue = got - (w + 3 + 4 * (query == "waits")) * 1000
            check("R10 B8 stale is true", overdue > -5 if is_stale else overdue < 1500 or was_stalled(got - 3000, got) or any(v.node in f["victims"] for f in during(got - 3000, got)), v.node, query, got, overdue, is_stale, before(got))
            for f in faults if query in ("plain", "local") and v.node[:3] == "ams" else []:
                if f["began"] + 8000 < got < f.get("unheeded_until", 0) and query == "plain": check("R5 a console names the site that it waits for", is_stale and f["victims"][0][:3] in waiting_for, v.node, got, waiting_for, before(got))
    for f in (f for f in faults if "unheeded_until" in f and ("local", w := f["began"] // 1000 + 2) in soonest):
        check("Q13 a query doesn't wait for a site that it doesn't read", soonest["local", w] < 6000 or any(x["query"] == "local" and x["sent"] < f["unheeded_until"] and x.get("first", 1 << 60) >= w - 9 for x in versions), f, soonest["local", w])
    for x in (x for x in answers if x["about"]):
        bag = lambda some: sorted(sorted(row.items()) for row in some)
        known = {e["window"]: e for e in x["life"].windows["again"]} if x["life"] else {w: shown.get((x["about"], w)) for w in range(x["a"], x["b"] + 1)}
        for w in (w for w in range(x["a"], x["b"] + 1) if known.get(w)):
            got, want = [{k: v for k, v in row.items() if k in ("who", "k", "v", "n", "total", "tag")} for row in x["rows"] if row["w"] == w], [row for row in known[w]["rows"] if x["who"] in (None, row.get("who"))]
            if not check("H1 H2 H7 H9 N1 an answer has the consoles' rows", bag(got) == bag(want), {**x, "rows": len(x["rows"]), "life": None}, w, got[:3], want[:3], before(x["asked"])): break
    delays = sorted(d for (q, w), d in soonest.items() if q in LANTERNETS and w > first + 5 and all(f["kind"] in ("kill", "power", "udp", "mute", "link", "tcp", "ocean") for f in during(w * 1000 - 5000, w * 1000 + d)))
    if delays: say(f"B7, measured and not judged: {sum(d <= 2000 for d in delays)} of {len(delays)} windows on time with one crash or cut at most; the worst took {delays[-1]} ms")


def check_value(promise, value, made, is_due, may_count, when):
    top = next((m for m in reversed(made) if m["status"] == 200 and is_due(m)), dict(value=None, sent=0))
    held = value == top["value"] or any(m["value"] == value and m["sent"] > top["sent"] and may_count(m) for m in made)
    undoer = not held and [m for m in made if m["status"] != 200 and m["value"] == value and m["sent"] < top["sent"]][-1:]
    check(promise, held or undoer, when, value, top, held or before(top["sent"]))
    check("K13 no later change is undone", not undoer, when, undoer, top, held or before(top["sent"]))


def check_rules(promise, table, who, is_due, may_count, when):
    state = {row["k"]: row["v"] for row in table}
    check("N1 Q5 a table has only rows that were sent, and may be seen", all(row["k"] % 1000 in by_key and who in (None, row["who"]) for row in table) and len(state) == len(table), when, table[:4])
    for key, made in by_key.items():
        if who and TENANTS.index(who) != key % 20: continue
        check("K12 H23 a change is whole", state.get(key) == state.get(key + 1000), when, key, state.get(key), state.get(key + 1000))
        check_value(promise, state.get(key), made, is_due, may_count, when)


def check_tables():
    loads = [m for m in changes if m["table"] == "sheet"]
    for x in reads:
        told, rule = {**x, "rows": len(x["rows"])}, (lambda m: m["got"] < x["asked"], lambda m: m["sent"] <= x["got"])
        if x["table"] == "rules": check_rules("K11 H8 H22 a read has every acknowledged change", x["rows"], x["who"], *rule, told); continue
        value = max((row["v"] for row in x["rows"]), default=None)
        check("K14 a load leaves just its own rows", sorted((row["k"], row["v"]) for row in x["rows"]) == [(k, value) for m in loads if m["value"] == value for k in m["keys"]], x, [m for m in loads if m["value"] in [r["v"] for r in x["rows"]]], before(x["asked"]))
        check_value("K11 K14 a read has the last load", value, loads, *rule, told)
    taken = {}
    for swap in (swap for swap in swaps if swap["status"] == 200):
        check("K11 only one swap of a row succeeds", taken.setdefault(swap["before"], swap) is swap, swap, taken[swap["before"]], before(swap["got"]))
    for swap in swaps: check("S11 a refused swap changes nothing", not any(x["after"] == swap["before"] and x["status"] == 409 for x in swaps), swap)


c = Cluster({site: dict(nodes=count, ingest=[[f"{site}-{k}" for k in (1, 2, 3)]]) for site, count in SITES.items()}, SQL, places=PLACES, retention=f"{RETENTION}s", tenant_quotas={"work_seconds": 60})
postgres = {node: port() + 1000 for node in c.nodes}
for node in (node for site in c.file["sites"] for node in site["nodes"]): node["postgres"] = f"127.0.0.1:{postgres[node['name']]}"
c.save(); c.by_group = True
c.real_disks(); c.wide_area()
for node in c.nodes if CLOCKS else []: c.clock(node, 0)
threading.Timer(SECONDS + 280 - (time.time() - STARTED), lambda: os.kill(os.getpid(), signal.SIGTERM)).start()
kinds = {**{who: f"analyst --tenant {who}" for who in TENANTS}, "read": "read", "ingest": "ingest", **{f"spare{k}": f"read --name spare{k}" for k in range(5)}}
tokens = {"admin": c.token, "forged": c.token[:-6] + "AAAAAA"}
minting = worker(lambda: tokens.update({name: c.braid("token", "--role", *words.split()).stdout.strip() for name, words in kinds.items()}))
say("seed", SEED, WORK); c.form(); minting.join()
first, end = this_window(), STARTED + SECONDS + 60
standing = [Viewer(node, [*TEXTS, *LANTERNETS], first) for node in ("ams-1", "nyc-2", "tyo-3")] + [Viewer(random.choice(c.nodes), [query], first) for query in (*TEXTS, *LANTERNETS)]
standing += [Viewer(random.choice(c.nodes), ["owned", "keyed"], first, who) for who in TENANTS]
for site in c.at:
    for index in range(9): worker(probe, site, index)
    for stream in c.streams: worker(auditor, site, stream)
    for _ in range(2): worker(odd_sender, site)
busy = [worker(writer, number) for number in range(5)] + [worker(reader, kind) for kind in ("export", "replay", "raw", "results", "results")]
busy += [worker(job) for job in (loader, swapper, swapper, table_reader, table_reader, replacer, slicer, remaker, guard, add_column)]
worker(witness); time.sleep(8)
for node in c.nodes: copy_disk(node); time.sleep(.5)
plan, skewed = [], c.nodes[0]
while time.time() < end - 25 and not over.is_set():
    if CLOCKS and dice.random() < .4:
        c.clock(skewed, 0); note("clock mended", skewed); time.sleep(6)
        c.clock(skewed := dice.choice(c.nodes), offset := dice.choice([-3600, -40, -4, 4, 40, 3600])); note("clock", skewed, offset); time.sleep(2)
    plan = plan or dice.sample(FAULTS, len(FAULTS))
    strike(plan.pop()); time.sleep(dice.uniform(0, 2))
    if dice.random() < .3: copy_disk(dice.choice(c.nodes)); time.sleep(1)
if "wipe" in FAULTS and not over.is_set(): strike("wipe")  # By now the logs have expired, so it must fetch history.
if CLOCKS: c.clock(skewed, 0)
over.set(); stopped = this_window(); time.sleep(12)
for a in range(first, stopped, 120): check("H4 H15 all raw rows can be asked for", eventually(lambda: ask_raw(a, min(a + 119, stopped)), 10, 1), a)
for query in ("plain", "newest", "owned"): check("H1 H15 all results can be asked for", eventually(lambda: ask_results(query, first, stopped), 10, 1), query)
extra = c.api("select", "SELECT v, x FROM measurements WHERE x IS NOT NULL", seconds=5)
last = min(audited_to.values())
check("S14 exports keep up", last > this_window() - 15, audited_to)
ended.set(); c.stop(); time.sleep(1)
if path := os.environ.get("RECORD"): pickle.dump({**record, "viewers": [{**vars(v), "thread": 0} for v in viewers], "answers": [{**x, "life": 0} for x in answers], "first": first}, open(path, "wb"))
pings, routes = ([row for row in audited if row["stream"] == stream] for stream in c.streams)
by_window, by_key, shown = collections.defaultdict(list), collections.defaultdict(list), {}
for row in pings: by_window[row["ts"] // 1000].append(row)
for change in changes:
    if change["table"] == "rules": by_key[change["key"]].append(change)
if extra[0] == 200: check("Q14 an added column has earlier fields' values", not (odd := {(r["v"], r["x"]) for r in extra[1]["rows"]} ^ {(r["v"], r["x"]) for r in pings if r.get("x")}), len(odd), sorted(odd)[:3])
check("X4 no token is logged", not any(c.logged(token) for token in tokens.values()))
check_batches(last); check_windows(last); check_tables()
say(f"seed {SEED}: {sum(f['kind'] != 'copy' for f in faults)} faults, {len(batches)} batches, {len(pings)} rows, {sum(len(w) for v in viewers for w in v.windows.values())} windows, {len(changes)} changes,",
    f"{sum(s['status'] == 200 for s in swaps)} swaps, {len(reads)} table reads, {len(exports)} exports, {len(answers)} answers, {len(versions)} replacements; the script stalled {len(stalls)} times")
print(*(line[:300] for line in c.logged("ERROR")[:10]), *refusals.most_common(), sep="\n")
for promise in sorted(counts):
    cases = broken.get(promise, [])
    print(f"  {len(cases):5} broken of {counts[promise]:6}  {promise}", *(f"\n        {str(case)[:1300]}" for case in cases[::max(1, len(cases) // 3)][:4]))
judged = set(re.findall(r"\b[A-Z]\d+\b", " ".join(counts)))
PROMISES = dict(B=13, R=16, S=29, W=6, M=13, T=18, L=10, Q=32, K=16, N=13, A=10, H=25, C=31, O=23, U=10, X=19)
say("not judged:", *(name for letter, most in PROMISES.items() for k in range(1, most + 1) if (name := f"{letter}{k}") not in judged))
verdict(2 if list(broken) == ["the script works"] else int(bool(broken)), sorted(broken) or "nothing was wrong")
