#!/usr/bin/env python3
"""Fills the buffers of a trio's nodes all at once: queries' state, request bodies, large parses, unread replies, windows, exports and PostgreSQL statements,
connections, sources, the index of a site that can't seal, and the links to a paused member. No node may die, every acknowledged batch of a sound probe must
count once or be late, and all must flow again afterwards. Run it from a checkout's root. HEAP replaces 256m, and JAVA adds options for the nodes.
With --shards the trio first divides on large heaps, and is then restarted."""
import re, resource
from rig import *

own_network()
resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
MEBIBYTES, COLUMNS, TABLES = int(os.environ.get("HEAP", "256m")[:-1]), 63, 6
SQL = f"""CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);
CREATE STREAM wide (ts TIMESTAMP NOT NULL, {", ".join(f"c{i} DOUBLE" for i in range(COLUMNS))});
CREATE STREAM texts (ts TIMESTAMP NOT NULL, t VARCHAR);
CREATE TABLE notes (k BIGINT, t VARCHAR, PRIMARY KEY (k));
CREATE QUERY counts AS SELECT COUNT(*) AS n FROM m;
CREATE QUERY least AS SELECT MIN(c0) AS c0 FROM wide;
CREATE QUERY long_a AS SELECT t FROM texts;
CREATE QUERY long_b AS SELECT UPPER(t) AS t FROM texts;
""" + "".join(f"""CREATE STREAM keys{i} (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, t VARCHAR);
CREATE QUERY state{i} AS SELECT MAX(l.t) AS t FROM m JOIN TABLE(LATEST(TABLE keys{i}, DESCRIPTOR(ts), DESCRIPTOR(k))) l ON m.v = l.k;
""" for i in range(TABLES))
c = Cluster({"ams": 3}, SQL, heap=f"{MEBIBYTES}m", jit=True)
c.java += " " + os.environ.get("JAVA", "")
postgres = {node: port() for node in c.nodes}
for node in c.site("ams")["nodes"]:
    node["postgres"] = f"127.0.0.1:{postgres[node['name']]}"
if "--shards" in sys.argv:
    small, c.java = c.java, c.java + " -Xmx3g -XX:ActiveProcessorCount=8"
    c.form().flood_until_sharded()
    time.sleep(45)  # Until the shards have their buckets.
    say(c.must("trios")["trios"][0]["shards"], "shards")
    c.stop()
    c.java = small
c.form()
stop, answers, peaks = threading.Event(), collections.Counter(), collections.Counter()
text = lambda length: os.urandom(length // 2).hex()


def held(node):
    """In MiB, by use."""
    page = c.call(node, "/metrics", timeout=3)[1]
    found = re.findall(r'^braid_(?:heap_held_bytes{use="(\w+)"}|query_memory_bytes) (\S+)', str(page), re.M)
    return {use or "queries": int(float(size)) >> 20 for use, size in found}


def measure():
    for node in c.nodes:
        uses = held(node)
        for use, size in {**uses, "all at once": sum(uses.values())}.items():
            peaks[use] = max(peaks[use], size)


def post(node, stream, rows):
    status, _ = c.call(node, f"/v1/streams/{stream}/batches", f'{{"source":"{text(12)}","rows":{rows}}}')
    answers[stream, status] += 1
    return status


def repeat(step, pause):
    def loop(node):
        sockets = []
        while not stop.wait(pause):
            try:
                step(node, sockets)
            except OSError:
                pass
        for each in sockets:
            each.close()
    for node in c.nodes:
        spawn(loop, node)


def leave_open(sockets, most, to, sent):
    if len(sockets) >= most:
        sockets.pop(0).close()
    sockets.append(new := socket.socket())
    new.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    new.settimeout(5)
    new.connect(("127.0.0.1", to))
    new.sendall(sent)


def head(method, path, more=""):
    return f"{method} /v1/{path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {c.token}\r\n{more}\r\n".encode()


def unread(path, most, pause):
    repeat(lambda node, sockets: leave_open(sockets, most, c.ports[node], head("GET", path())), pause)


def unfinished(size, most, pause):
    request = head("POST", "streams/m/batches", f"Content-Length: {size + 1}\r\n") + b" " * size
    repeat(lambda node, sockets: leave_open(sockets, most, c.ports[node], request), pause)


def prepare(node, sockets):
    message = lambda kind, body: kind + struct.pack("!i", len(body) + 4) + body
    login = message(b"", b"\0\3\0\0user\0braid\0\0") + message(b"p", c.token.encode() + b"\0")
    statements = [message(b"P", f"s{n}\0SELECT 1 /* {'x' * 500_000} */\0\0\0".encode()) for n in range(8)]
    leave_open(sockets, 10, postgres[node], login + b"".join(statements))


def crowd(node, sockets):
    while node == c.nodes[0] and len(sockets) < MEBIBYTES * 28 and not stop.is_set():
        leave_open(sockets, 10**6, c.ports[node], head("GET", "tables") + head("GET", "x" * 4000, f"X: {'x' * 7500}")[:-2])


def new_sources(node, _):
    bodies = [json.dumps({"source": text(60), "from": now(), "until": now() + 1, "last": True, "rows": []}) for _ in range(500)]
    with socket.create_connection(("127.0.0.1", c.ports[node]), 5) as connection:
        connection.sendall(b"".join(head("POST", "streams/m/batches", f"Content-Length: {len(body)}\r\n") + body.encode() for body in bodies))
        connection.shutdown(socket.SHUT_WR)
        while connection.recv(1 << 20):
            pass


def check_alive():
    if c.exited():
        bug(f"{sorted(c.exited())} died: {c.logged('OutOfMemory')[:3]}; most MiB: {dict(peaks)}")


console = c.watch("ams-2", "counts")
probe = Probe(c, c.nodes, "sound", lambda: [{"v": -1}] * 5)
c.must("tables/notes/rows", json.dumps([{"k": k, "t": text(1000)} for k in range(5000)]))
in_background(measure, 1)
for turn in range(400):
    if max(held(node).get("queries", 0) for node in c.nodes) > 0.44 * MEBIBYTES:
        break
    post(c.nodes[turn % 3], f"keys{turn % TABLES}", json.dumps([{"k": turn * 2000 + k, "t": text(1000)} for k in range(2000)]))
    time.sleep(0.15)
say("the queries hold", [held(node).get("queries") for node in c.nodes], "MiB")

WIDE = "[" + ",".join(f'{{"c{i % COLUMNS}":{-1e300 if i % 2 else random.random():.4}}}' for i in range(58_000)) + "]"
repeat(lambda node, _: post(node, "texts", json.dumps([{"t": text(1000)} for _ in range(1000)])), 1)
repeat(new_sources, 0.1)
unread(lambda: f"queries/long_{random.choice('ab')}/windows?from={this_window() - random.randrange(20)}", 40, 0.2)
time.sleep(15)
repeat(lambda node, _: post(node, "wide", WIDE), 1)
unread(lambda: "tables/notes/rows", 12, 0.5)
unread(lambda: f"streams/{random.choice(['wide', 'texts'])}/batches?from={this_window() - 30}&to={this_window() - 5}", 16, 1)
unfinished(12 << 20, 2, 2)
unfinished(250_000, 60, 0.1)
repeat(prepare, 1)
repeat(crowd, 1)
time.sleep(25)
check_alive()
c.pause("ams-3")
probe.held = True
time.sleep(8)
c.resume("ams-3")
time.sleep(7)
probe.held = False
time.sleep(20)
stop.set()
check_alive()

flows = c.flowing(120) and all(eventually(lambda: post(node, "texts", json.dumps([{"t": text(1000)}] * 1000)) == 200) for node in c.nodes)
check_alive()
say(dict(answers))
say("afterwards:", held("ams-1"))
if not flows:
    bug(f"the cluster did not recover: {c.problems()}")
probe.stop()
expected = {window: len(rows) for window, rows in counted([probe]).items()}
got = c.windows("ams-2", "counts", min(expected), max(expected))
wrong = [window for window, rows in expected.items() if got[window]["rows"] != [{"n": rows}]]
verdict(int(bool(wrong)), f"{len(wrong)} of {len(expected)} windows are wrong; most MiB on a node: {dict(peaks)}")
