#!/usr/bin/env python3
"""A read token asks for a query's plan for 10 s, and hangs up after each request. --control asks for the query's description instead."""
from rig import *

c = Cluster({"ams": 3}, text_of(HOME + "/examples/lanternet.sql"), jit=True, patience=10).form()
for q in range(40):
    c.call("ams-1", "/v1/queries", f"CREATE QUERY q{q} AS SELECT site, COUNT(*) FILTER (WHERE rtt_us > {q}) AS n FROM pings GROUP BY site;", 40)
time.sleep(5)
placer, read = c.call("ams-1", "/v1/status")[1]["placer"], braid("token", "--role", "read").stdout.strip()
need(c.call(placer, "/v1/queries/q1/explain")[0] == 200, "explain doesn't work at first")
sent, end = 0, time.time() + 10
while time.time() < end:
    some = [socket.create_connection(("127.0.0.1", c.ports[placer])) for _ in range(50)]
    for each in some:
        each.sendall(f"GET /v1/queries/q1{'' if CONTROL else '/explain'} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {read}\r\n\r\n".encode())
    time.sleep(0.03)
    sent += len([each.close() for each in some])
say(sent, "requests went to", placer)
time.sleep(40)
ticks = lambda: sum(map(int, text_of(f"/proc/{c.processes[placer].pid}/stat").split(")")[1].split()[11:13]))
if c.processes[placer].poll() is not None:
    verdict(1, f"the placer exited with {c.processes[placer].returncode}")
before, began = ticks(), time.time()
status = c.call(placer, "/v1/queries/q1/explain", timeout=15)[0]
time.sleep(2)
verdict(0 if status == 200 else 1, f"40 s after the last request, explain gets {status or 'no reply in 15 s'}, and the placer uses {(ticks() - before) / (time.time() - began):.0f}% of a core")
