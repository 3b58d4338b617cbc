#!/usr/bin/env python3
"""An agent follows a RIS Live feed (a local stand-in that announces ten new prefixes a second). Its link to the site is cut for 40 s,
and it is killed and started again 2 s into the cut. --control has the same restart 6 s before the cut."""
import base64, hashlib, re
from rig import *

cluster = Cluster({"ams": 3}, """CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT,
  as_path VARCHAR, peer VARCHAR); CREATE QUERY q AS SELECT origin_as FROM route_changes WHERE kind = 'announce';""", jit=True, patience=10).form()
link, feed_port, listeners, made = Link(cluster.ports.values()), port(), [], {}


def accept(server):
    while True:
        client = server.accept()[0]
        key = re.search(rb"(?i)sec-websocket-key: *(\S+)", client.recv(4096))[1]
        proof = base64.b64encode(hashlib.sha1(key + b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11").digest())
        client.sendall(b"HTTP/1.1 101 OK\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: " + proof + b"\r\n\r\n")
        listeners.append(client)


def announce():
    for n in range(1, 60000):
        made[n] = time.time()
        text = json.dumps({"type": "ris_message", "data": {
            "timestamp": made[n], "peer": "192.0.2.1", "peer_asn": "64500", "host": "rrc00", "type": "UPDATE", "path": [64500, n],
            "announcements": [{"next_hop": "192.0.2.1", "prefixes": [f"10.{n >> 8}.{n & 255}.0/24"]}]}}).encode()
        for client in listeners:
            with contextlib.suppress(OSError):
                client.sendall(b"\x81\x7e" + len(text).to_bytes(2, "big") + text)
        time.sleep(0.1)


threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", feed_port)),), daemon=True).start()
threading.Thread(target=announce, daemon=True).start()
start = lambda: tool("agent.log", "agent", "--format", "ris-live", "--to", ",".join(link.urls), "--site", "ams", "--spool", "spool",
                     f"ws://127.0.0.1:{feed_port}/")
agent = start()
need(eventually(lambda: "saved" in text_of("agent.log")), "the agent did not start")
first = int(time.time())
if CONTROL:
    kill(agent)
    agent = start()
    time.sleep(6)
link.cut()
cut = time.time()
time.sleep(2)
if not CONTROL:
    kill(agent)
    agent = start()
time.sleep(38)
healed = time.time()
link.heal()
time.sleep(10)
need(agent.poll() is None, "the agent exited")
counted = {row["origin_as"] for event in cluster.windows("ams-1", "q", first, int(time.time())).values() for row in event["rows"]}
print(text_of("agent.log")[-500:])
# The first 15 s are allowed for its start.
due = [n for n, at in list(made.items()) if cut + 17 < at < healed]
need(max(counted) > due[-1], "the agent did not go on")
lost = [n for n in due if n not in counted]
verdict(int(bool(lost)), f"{len(lost)} of the {len(due)} changes made from 15 s after the restart until the heal count in no window")
