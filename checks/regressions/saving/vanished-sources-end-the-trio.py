#!/usr/bin/env python3
"""An ingest token announces 62,000 sources with names of 195 characters, which then fall silent. --control gives them short names.
The nodes have 2 GiB heaps unless HEAP says otherwise. outage_grace is shortened only to save time."""
import collections, os
from rig import *

SOURCES, PAD = 62000, "" if CONTROL else "\u6e2c" * 190
c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT) WITH (outage_grace = '60 s'); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;", heap=os.environ.get("HEAP", "2g"), jit=True, patience=10).form()
token, statuses, now = braid("token", "--role", "ingest").stdout.strip().encode(), collections.Counter(), int(time.time() * 1000)


def announce(node, numbers):
    connection = socket.create_connection(("127.0.0.1", c.ports[node]))
    replies = connection.makefile("rb")
    for at in range(0, len(numbers), 50):
        bodies = [json.dumps({"source": f"{n}{PAD}", "from": now - 1, "until": now, "rows": []}, ensure_ascii=False).encode() for n in numbers[at:at + 50]]
        connection.sendall(b"".join(b"POST /v1/streams/s/batches HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                                    % (token, len(body), body) for body in bodies))
        for _ in bodies:
            statuses[int(replies.readline().split()[1])] += 1
            replies.read(int(http.client.parse_headers(replies)["content-length"]))


senders = [threading.Thread(target=announce, args=(c.nodes[k % 3], range(k, SOURCES, 6))) for k in range(6)]
[each.start() for each in senders], [each.join() for each in senders]
say("replies:", dict(statuses))
need(statuses[200] + statuses[429] > 58000 and statuses[200] > (58000 if CONTROL else 10000), "too few sources were announced")
deaths, live = 0, False
while time.time() < now / 1000 + 165 and not live:
    for node in c.nodes:
        if c.processes[node].poll() is not None:
            deaths += 1
            say(node, "exited with", c.processes[node].returncode, [line.strip()[:110] for line in text_of(node + ".log").split("Fatal")[-1].split("\n")[1:5]])
            c.start(node)
    live = "'state': 'live'" in str(c.call("ams-1", "/v1/why-stale", timeout=3)[1])
    time.sleep(1)
verdict(1 if deaths or not live else 0, f"{deaths} deaths of nodes; q is {'live again' if live else 'still not live, 165 s after the sources fell silent'}")
