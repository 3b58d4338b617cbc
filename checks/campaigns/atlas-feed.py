#!/usr/bin/env python3
"""atlas-feed.py FILE...: a stand-in for RIPE Atlas's WebSocket gives the agent the ping results in some files of JSON lines, in whole and split frames.
Between rounds it closes, resets, reports an error or falls silent. Each probe's sent and lost packets must equal the results' own totals."""
import base64, hashlib, re, select
from rig import *

results = [json.loads(line) for name in sys.argv[1:] for line in open(os.path.join(HOME, name))]
c = Cluster({"ams": 3}, """CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
CREATE QUERY q AS SELECT source, COUNT(*) AS sent, COUNT(rtt_us) AS rcvd FROM measurements GROUP BY source;""").form()
server, first = socket.create_server(("127.0.0.1", port())), this_window()
server.settimeout(60)
agent = tool("agent.log", "agent", "--format", "atlas", "--to", c.urls(), "--source", "a", "--spool", "spool", f"ws://127.0.0.1:{server.getsockname()[1]}/")
frame = lambda kind, data: (bytes([kind, len(data)]) if len(data) < 126 else struct.pack(">BBH", kind, 126, len(data))) + data
wanted, silent = collections.Counter(), []


def tell(peer, label, value):
    data = json.dumps([label, value]).encode()
    peer.sendall(random.choice([frame(0x81, data), frame(0x01, data[:9]) + frame(0x89, b"") + frame(0x80, data[9:])]))


for ending in ["close", "reset", "atlas_error", "atlas_unsubscribed", "half a frame", "silence", "end"]:
    peer = server.accept()[0]
    key = re.search(rb"(?i)sec-websocket-key: (\S+)", peer.recv(8192))[1]
    proof = base64.b64encode(hashlib.sha1(key + b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11").digest())
    peer.sendall(b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: " + proof + b"\r\n\r\n")
    peer.recv(8192)
    tell(peer, "atlas_subscribed", {})
    for pause in 4, 1:
        for result in results:
            tell(peer, "atlas_result", result)
            for name in "sent", "rcvd":
                wanted[f"atlas-{result['prb_id']}", name] += max(0, int(result.get(name, 0)))
        time.sleep(pause)
    while select.select([peer], [], [], 0)[0] and peer.recv(1 << 16):
        pass
    say(ending)
    if ending == "close":
        peer.sendall(frame(0x88, b"\x03\xe8"))
    elif ending == "reset":
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    elif ending == "half a frame":
        peer.sendall(frame(0x81, b"x" * 200)[:50])
    elif ending.startswith("atlas_"):
        tell(peer, ending, {})
    if ending in ("close", "reset", "half a frame"):
        peer.close()
    else:
        silent.append(peer)
kill(agent, signal.SIGTERM)
print(text_of("agent.log")[-1500:])
got = collections.Counter()
for event in c.windows("ams-1", "q", first, this_window()).values():
    for row in event["rows"]:
        got.update({(row["source"], name): row[name] for name in ("sent", "rcvd")})
say(14 * len(results), "results; the agent exits", agent.returncode)
conclude({key: (got[key], wanted[key]) for key in {*got, *wanted} if got[key] != wanted[key]})
