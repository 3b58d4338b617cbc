#!/usr/bin/env python3
"""measure.py [SEED [WAY...]]: the CPU that each way in and out takes, on small and large inputs with skewed keys. The ways are batches, events, sql, agent and run.

Start it in the root of the checkout to measure, after `bin/braid build`. It needs three cores and about six minutes. The nodes' CPU is that of a whole trio,
with its queries and its engines, but without the JVM's compilers. Each phase checks what it sent or read."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../../checks")
import itertools, resource, selectors
from rig import *

SEED, WAYS = int((sys.argv[1:] or [0])[0]), sys.argv[2:] or ["batches", "events", "sql", "agent", "run"]
WARM, TIMED = 14, 10
COLUMNS = "ts TIMESTAMP NOT NULL, client INET NOT NULL, app VARCHAR NOT NULL, bytes BIGINT NOT NULL, ratio DOUBLE NOT NULL, ok BOOLEAN NOT NULL"
SQL = f"""CREATE STREAM flows ({COLUMNS});
CREATE STREAM wide ({COLUMNS});
CREATE QUERY totals AS SELECT COUNT(*) AS n, SUM(bytes) AS total FROM flows;
CREATE QUERY apps AS SELECT app, COUNT(*) AS n, AVG(ratio) AS ratio, MAX(bytes) AS most FROM flows WHERE ok GROUP BY app ORDER BY n DESC, app LIMIT 20;
CREATE QUERY few AS SELECT client, COUNT(*) AS n, SUM(bytes) AS total FROM wide GROUP BY client ORDER BY n DESC, client LIMIT 10;
CREATE QUERY many WITH (retention = '1 d') AS SELECT client, app, COUNT(*) AS n, SUM(bytes) AS total FROM wide GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 3000;
"""
draw = random.Random(SEED)
skewed = lambda keys: int(keys ** draw.random())


def row():
    k = skewed(1_000_000)
    client = f"2001:db8:{k >> 16:x}::{k & 65535:x}" if k % 5 == 0 else socket.inet_ntoa(struct.pack(">I", (k * 2654435761 + SEED) % (223 << 24)))
    return {"client": client, "app": f"service-{skewed(3000)}", "bytes": skewed(10 ** 7), "ratio": round(draw.random(), 4), "ok": draw.random() < 0.9}


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def numbers(values):
    low = min(values)
    width = max(1, ((max(values) - low).bit_length() + 7) // 8)
    return b"\0" + varint(2 * low) + bytes([width]) + b"".join((value - low).to_bytes(width, "little") for value in values)


def address(text):
    if ":" not in text: return b"\x20" + socket.inet_aton(text)[::-1]
    packed = socket.inet_pton(socket.AF_INET6, text)
    return b"\xa1" + packed[7::-1] + packed[:7:-1]


class Batch:
    """Rows for any quarter of a second."""

    def __init__(self, size):
        rows, offsets = [row() for _ in range(size)], [0] + [draw.randrange(250) for _ in range(size - 1)]
        self.size, self.total = size, sum(each["bytes"] for each in rows)
        self.texts = [",".join(f'{{"ts":@{quarter + offset:03},' + json.dumps(each, separators=",:")[1:] for each, offset in zip(rows, offsets)).encode() for quarter in range(0, 1000, 250)]
        self.columns = (b"\1" + bytes(offsets) + b"\0" + b"".join(address(each["client"]) for each in rows)
                        + b"\0" + b"".join(varint(len(each["app"])) + each["app"].encode() for each in rows) + numbers([each["bytes"] for each in rows])
                        + numbers([struct.unpack("<q", struct.pack("<d", each["ratio"]))[0] for each in rows]) + numbers([int(each["ok"]) for each in rows]))

    def body(self, source, start, last, binary):
        if binary: return b"\1" + varint(len(source)) + source + varint(start) + varint(250) + bytes([last]) + varint(self.size) + b"\0" + varint(2 * start) + self.columns
        rows = self.texts[start % 1000 // 250].replace(b"@", b"%d" % (start // 1000))
        return b'{"source":"%s","from":%d,"until":%d,"last":%s,"rows":[%s]}' % (source, start, start + 250, b"true" if last else b"false", rows)


def cpu_of_nodes():
    """In seconds, by process or thread."""
    spent, pids = {}, [process.pid for process in c.processes.values()]
    for pid in pids:
        for task in glob.glob(f"/proc/{pid}/task/*"):
            try:
                pids += map(int, open(task + "/children").read().split())
                if "Compiler" not in open(task + "/comm").read(): spent[task] = int(open(task + "/schedstat").read().split()[0]) / 1e9
            except OSError:
                pass
    return spent


def cpu_since(before):
    return sum(seconds - before.get(task, 0) for task, seconds in cpu_of_nodes().items())


def connect(n, request=""):
    connection = socket.create_connection(("127.0.0.1", c.ports[c.nodes[n % 3]]))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(request.encode())
    return connection


class Counter:
    """Reads connections, and counts a text in them."""

    def __init__(self, connections, text):
        self.count, self.bytes, self.connections, self.is_open = 0, 0, connections, True
        self.thread = spawn(self.read, text)

    def read(self, text):
        selector, tails = selectors.DefaultSelector(), collections.defaultdict(bytes)
        for connection in self.connections: selector.register(connection, selectors.EVENT_READ)
        while self.is_open:
            for key, _ in selector.select(0.1):
                data = need(key.fileobj.recv(1 << 20), "a node hung up")
                self.count += (tails[key.fd] + data).count(text)
                self.bytes += len(data)
                tails[key.fd] = (tails[key.fd] + data[-len(text):])[1 - len(text):]
            time.sleep(0.005)

    def close(self):
        self.is_open = False
        self.thread.join()
        for connection in self.connections: connection.close()


def send(name, sources, size, binary=False, shared=False, stream="flows", seconds=WARM + TIMED):
    """Returns the nodes' cores in the last seconds."""
    pool = [Batch(size) for _ in range(max(6, 5000 // size))]
    head = f" /v1/streams/{stream}/batches HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {c.token}\r\nBraid-Failover-Ms: 5000\r\n"
    upgrade = "GET" + head + "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
    connections = [connect(n, upgrade * shared) for n in range(3 if shared else sources)]
    for connection in connections * shared: need(b" 101 " in connection.recv(4096), "no WebSocket")
    post = ("POST" + head + "Content-Type: application/" + ("vnd.braid.batch" if binary else "json") + "\r\nContent-Length: %d\r\n\r\n").encode()
    receipts, first, total = Counter(connections, b'"saved":%d,' % size), this_window() + 1, 0
    for quarter in range(4 * seconds):
        start = 1000 * first + 250 * quarter
        if quarter == 4 * (seconds - TIMED): before, began = cpu_of_nodes(), time.time()
        for n in range(sources):
            if (early := (start + 250 + 250 * n / sources) / 1000 - time.time()) > 0: time.sleep(early + 0.002)
            batch = draw.choice(pool)
            body, total = batch.body(b"%s-%d" % (name.encode(), n), start, quarter == 4 * seconds - 1, binary), total + batch.total
            length = struct.pack(">BH", 254, len(body)) if len(body) < 65536 else struct.pack(">BQ", 255, len(body))
            connections[n % len(connections)].sendall((bytes([129 + binary]) + length + bytes(4) if shared else post % len(body)) + body)
    cores = cpu_since(before) / (time.time() - began)
    need(eventually(lambda: receipts.count == 4 * seconds * sources, 20), f"{name}: {receipts.count} receipts")
    receipts.close()
    if stream == "flows":
        got = [window["rows"][0]["total"] or 0 for window in c.windows(c.nodes[0], "totals", first, first + seconds - 1).values()]
        if sum(got[1:]) > total or sum(got) < 0.9 * total: bug(f"{name}: the windows have {sum(got)} of {total}")
        if sum(got) != total: say(f"{name}: {1 - sum(got) / total:.1%} of the sum came before the site awaited its source, or late")
    return cores


def report(name, value, unit):
    print(f"RESULT {name}: {value:.4g} {unit}", flush=True)


def batches():
    for size, sources, unit, per in (5, 500, "µs a batch", 2000e-6), (5000, 12, "ns a row", 240_000e-9):
        for name, binary, shared in ("json", False, False), ("binary", True, False), ("websocket", False, True):
            report(f"{name} of {size}", send(f"{name}{size}", sources, size, binary, shared) / per, unit)


def events():
    feed = spawn(send, "feed", 3, 1000, True, False, "wide", 12 + 2 * (WARM + TIMED) + 8)
    time.sleep(6)
    before = cpu_of_nodes()
    time.sleep(6)
    base = cpu_since(before) / 6
    report("no console", base, "cores")
    for query, count in ("few", 3000), ("many", 300):
        read = Counter([connect(n, f"GET /v1/queries/{query}/windows HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {c.token}\r\n\r\n") for n in range(count)], b"event: window")
        time.sleep(WARM)
        before, had, bytes_had = cpu_of_nodes(), read.count, read.bytes
        time.sleep(TIMED)
        spent, windows = cpu_since(before) - base * TIMED, read.count - had
        need(windows >= count * (TIMED - 2), f"{query}: only {windows} windows")
        report(f"events of {query}", spent / windows * 1e6, f"µs a window of {(read.bytes - bytes_had) // windows} bytes")
        read.close()
    feed.join()


def sql():
    """Asks about what `events` has left."""
    for name, question in (("one row", "SELECT max(n) FROM many WHERE window_time > now() - INTERVAL '20 seconds'"),
                           ("top 20", "SELECT app, sum(total) AS t FROM many GROUP BY app ORDER BY t DESC, app LIMIT 20"),
                           ("50,000 rows", "SELECT window_time, client, app, n, total FROM many LIMIT 50000")):
        for turn in range(12):
            if turn == 4: before = cpu_of_nodes()
            status, reply = c.call(c.nodes[0], "/v1/select", question, 60)
            need(status == 200 and reply["rows"], f"{name}: {status} {reply}")
        report(f"sql, {name}", cpu_since(before) / 8 * 1e3, "ms a question")
    keys = {(each["window_time"], each["client"], each["app"]) for each in reply["rows"]}
    if len(keys) != 50000: bug(f"the answer has {len(keys)} keys")


def files(times_in_json):
    for size in 100, 1_000_000:
        rows = [row() for _ in range(min(size, 100_000))]
        names = list(rows[0])
        times = lambda: (1_800_000_000_000 + n // 20 for n in range(size))
        with open("rows.jsonl", "w") as file:
            file.writelines("{" + f'"ts":{ts},' * times_in_json + text for ts, text in zip(times(), itertools.cycle([json.dumps(each)[1:] + "\n" for each in rows])))
        with open("rows.csv", "w") as file:
            file.write("ts," + ",".join(names) + "\n")
            file.writelines(f"{ts}," + text for ts, text in zip(times(), itertools.cycle([",".join(map(str, each.values())).lower() + "\n" for each in rows])))
        for form in "jsonl", "csv": yield form, size


def command(name, *words):
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    done = subprocess.run([BRAID, *words], capture_output=True, text=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    need(done.returncode == 0, f"{name}: {done.stderr}")
    report(name, after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime, "s")
    return done.stdout


def agent():
    """A CSV file must have times, so it is replayed, which also sorts it."""
    for form, size in files(False):
        command(f"agent, {form} of {size}", "agent", "--format", form, "--stream", "flows", "--columns", COLUMNS, "--to", c.urls(), "--site", "ams", *["--speed", "10"] * (form == "csv"),
                "--source", f"{form}{size}", "--spool", f"spool-{form}{size}", "rows." + form)


def run():
    open("run.sql", "w").write(SQL)
    for form, size in files(True):
        lines = command(f"run, {form} of {size}", "run", "run.sql", "--query", "totals", "--query", "apps", "--input", "flows=rows." + form)
        if sum(window["rows"][0]["n"] for window in map(json.loads, lines.splitlines()) if window["query"] == "totals") != size: bug("run lost rows")


resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
if WAYS != ["run"]:
    c = Cluster({"ams": 3}, SQL, heap="1500m", jit=True).form()
    time.sleep(5)
    before = cpu_of_nodes()
    time.sleep(5)
    report("idle", cpu_since(before) / 5, "cores")
for way in WAYS: globals()[way]()
fine("measured")
