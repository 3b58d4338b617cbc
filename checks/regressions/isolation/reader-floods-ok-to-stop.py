#!/usr/bin/env python3
"""Clients of a read token ask `ok-to-stop` as fast as they can, and hang up. Windows must stay on time. --control: one client.
With --streams they ask for replays of all queries."""
from rig import *

c = Cluster({"ams": 3}, NUMBERS + "".join(f"CREATE QUERY q{i} AS SELECT MOD(x, {i + 2}) AS g, COUNT(*) AS n FROM measurements GROUP BY 1;\n" for i in range(40))).form()
token = c.braid("token", "--role", "read").stdout.strip()
c.probe("ams")
console = c.watch("ams-1", "q0")
need(c.flowing(), "no windows")
time.sleep(10)


def ask(node, clients):
    replays = ",".join(f"q{i}:{first - 8}" for i in range(40))
    path = f"windows?queries={replays}" if "--streams" in sys.argv else f"ok-to-stop?nodes={node}"
    try:
        sockets = [socket.create_connection(("127.0.0.1", c.ports[node]), 5) for _ in range(clients)]
        for each in sockets:
            each.sendall(f"GET /v1/{path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        time.sleep(0.1)
    except OSError:
        pass


first = this_window()
for node in c.nodes:
    in_background(lambda node=node: ask(node, 1 if CONTROL else 100), 0)
time.sleep(30)
delays = sorted(w["got"] - 1000 * w["window"] - 1000 for w in console.windows if w["window"] >= first)
status, _ = c.call("ams-1", "/v1/ok-to-stop?nodes=ams-2", timeout=10)
verdict(int(len(delays) < 26 or delays[-1] > 2000 or status != 200), f"{len(delays)} windows, the slowest after {delays[-3:]} ms; an admin's question got {status}")
