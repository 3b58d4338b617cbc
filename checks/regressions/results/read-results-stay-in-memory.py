#!/usr/bin/env python3
"""The load of large-results-end-consoles: 45 queries each give a result of 13 MB, and the site's only probe then falls silent, so
that this window stays the newest. The nodes survive that. One console then looks at one query after another, and hangs up after each.
--control: it looks at the same query 45 times. --together: it reads all of them through one /v1/windows."""
from rig import *

QUERIES, PATH = 45, "/v1/streams/measurements/batches"
COLUMNS = ", ".join(f"x + {k} AS {f'c{k}_'.ljust(24, 'n')}" for k in range(40))


def dead(c):
    return {n: (p.returncode, [l[:120] for l in open(n + ".log") if "OutOfMemory" in l][-1:]) for n, p in c.processes.items() if p.poll() is not None}


def read(c, path, count):
    try:
        reply = c.request("ams-1", path, timeout=20)
        end = time.time() + 30
        for line in reply:
            count -= len(line) > 1 << 20
            if not count: reply.close(); return True
            if time.time() > end: return False
    except (OSError, http.client.HTTPException) as error: say(repr(error))


def scenario(c):
    time.sleep(8); start = now()
    c.call("ams-1", PATH, {"source": "p", "from": start - 1, "until": start, "rows": []})
    end = (start // 1000 + 2) * 1000; time.sleep((end - now()) / 1000)
    need(c.call("ams-1", PATH, {"source": "p", "from": start, "until": end, "rows": [{"ts": end - 1, "k": 0, "x": x} for x in range(10000)]})[0] == 200, "not saved")
    time.sleep(25)
    if dead(c): verdict(2, f"nodes died before anything was read: {dead(c)}")
    say("all nodes are up"); c.token = c.braid("token", "--role", "read").stdout.strip()
    if "--together" in sys.argv:
        done = read(c, "/v1/windows?queries=" + ",".join(f"w{q}" for q in range(QUERIES)), QUERIES)
    else:
        for q in range(QUERIES):
            if not (done := read(c, f"/v1/queries/w{0 if CONTROL else q}/windows", 1)): break
            time.sleep(0.2)
        say("the last read was number", q + 1)
    time.sleep(3); need(done or dead(c), "the windows did not come")
    verdict(int(bool(dead(c))), f"dead nodes: {dead(c)}")


Cluster({"ams": 3}, NUMBERS + "".join(f"CREATE QUERY w{q} AS SELECT {COLUMNS} FROM measurements WHERE x > {-1 - q};\n" for q in range(QUERIES))).run(scenario)
