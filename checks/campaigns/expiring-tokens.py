#!/usr/bin/env python3
"""Over TLS: a tenant's tokens must get nothing from exports, status, metrics or explain. Then tokens expire under an event stream, a login,
a WebSocket, a PostgreSQL transaction and an agent. Each must stop working, and the agent's next run must save what it had sent. Needs psycopg."""
import psycopg
from rig import *
from rig.tls import SecureCluster

c = SecureCluster({"ams": 3}, TOTALS + """CREATE QUERY mine WITH (tenant_column = 't') AS SELECT t, v FROM s WHERE t <> 'secret';
CREATE TABLE notes (t VARCHAR, k BIGINT, PRIMARY KEY (t, k)) WITH (tenant_column = 't');""")
c.site("ams")["nodes"][0]["postgres"] = address = f"127.0.0.1:{port()}"
c.save()
c.form()
wrong, checks, first = [], [], this_window()
token = lambda words: need(c.braid("token", "--role", *words.split()).stdout.strip(), "no token")


def expect(what, got, *allowed):
    checks.append(what)
    if got not in allowed:
        wrong.append((what, got))


def open_socket(text):
    peer = c.trust.wrap_socket(socket.create_connection(("127.0.0.1", c.ports["ams-1"]), 10), server_hostname="127.0.0.1")
    peer.sendall(f"GET /v1/streams/s/batches HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {text}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                 "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n".encode())
    return peer, int(peer.recv(4096)[9:12])


def saves(peer):
    body = json.dumps({"source": "socket", "rows": [{"v": -1, "t": "c7"}]}).encode()
    peer.sendall(bytes([0x81, 0x80 | len(body), 0, 0, 0, 0]) + body)
    return b'"saved"' in peer.recv(4096)


log_in = lambda text: c.call("ams-1", "/v1/session", "", token=text)[1]["read_token"]
CLOSED = f"""/metrics /v1/status /v1/why-stale?query=mine /v1/trios /v1/nodes /v1/routes /v1/network /v1/nodes/ams-1/routes /v1/ok-to-stop?nodes=ams-1
/v1/revocations /v1/catalog /v1/catalog?rows=false /v1/streams /v1/streams/s /v1/streams/s/batches?from={first}&to={first}
/v1/streams/notes/batches?from={first}&to={first} /v1/queries/mine/explain /v1/queries/q/explain /v1/queries/mine.europe/explain""".split()
for text in token("read --tenant c7"), token("analyst --tenant c7"), log_in(token("analyst --tenant c7")):
    for node in c.nodes:
        for path in CLOSED:
            expect(path, c.call(node, path, token=text)[0], 403)
        for path in "/v1/explain", "/v1/sql?dry_run=true", "/v1/queries?dry_run=true":
            expect(path, c.call(node, path, "CREATE QUERY x AS SELECT t FROM s", token=text)[0], 403)
            expect(path, "secret" in str(c.call(node, path, "INSERT INTO notes VALUES ('c7', 1)", token=text)), False)
expect("a dry run", c.must("tables/notes/rows")["rows"], [])

end = this_window() + 25
read, tenant, analyst, ingest = (token(words + time.strftime(" --expires %FT%TZ", time.gmtime(end))) for words in ("read", "read --tenant c7", "analyst", "ingest"))
derived, ended = log_in(tenant), []
for text, path in (read, "queries/q/windows"), (tenant, "windows?queries=mine"), (derived, "queries/mine/windows"):
    spawn(lambda text, path: ended.append((list(server_events(c.request("ams-2", "/v1/" + path, token=text)))[-1][0], 0 <= time.time() - end < 1.5)), text, path)
peer = open_socket(ingest)[0]
expect("a WebSocket before", saves(peer), True)
session = psycopg.connect(f"postgresql://x:{analyst}@{address}/x?sslmode=verify-full&sslrootcert=ca.crt")
session.execute("INSERT INTO notes VALUES ('c7', 2)")
open("token", "w").write(ingest)
AGENT = ["agent", "--format", "jsonl", "--stream", "s", "--columns", "ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR", "--to", c.urls(), "--ca", "ca.crt", "--source", "a", "--spool", "spool"]
agent, written = tool("agent.log", *AGENT, "--token-file", "token", stdin=subprocess.PIPE, bufsize=0), 0
try:
    while time.time() < end + 60:
        agent.stdin.write(b'{"v": %d}\n' % written)
        written += 1
        time.sleep(0.05)
except BrokenPipeError:
    say("the agent ends after", round(time.time() - end), "s:", text_of("agent.log")[-200:])
expect("the agent's exit", agent.wait(60), 2)
expect("event streams", ended, [("end", True)] * 3)
expect("a WebSocket after", saves(peer), False)
for text in read, tenant, derived:
    expect("a login", c.call("ams-1", "/v1/session", "", token=text)[0], 401)
try:
    session.commit()
except psycopg.Error as error:
    say("COMMIT:", error)
expect("a transaction", c.must("tables/notes/rows")["rows"], [])
c.command(*AGENT, text="")
sent = int(text_of("agent.log").split(" rows sent")[-2].split()[-1])
saved = sorted(row["v"] for batch in c.export("ams-1", first, this_window())[1] for row in batch["rows"] if row["v"] >= 0)
expect("the agent's rows", saved == list(range(sent)), True)
say(len(checks), "checks")
conclude(wrong)
