#!/usr/bin/env python3
"""A trio is flooded past its capacity while a member restarts, and then its disks fill. Run it under `unshare --mount`."""
import collections, itertools, os, subprocess, time

from clients import Clients, grouped
from cluster import Cluster, check, eventually, now, say, spawn

SQL = """CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE STREAM f (ts TIMESTAMP NOT NULL, v BIGINT);
CREATE QUERY totals AS SELECT source, COUNT(*) AS n, SUM(v) AS total FROM m GROUP BY source;
CREATE QUERY flooded AS SELECT COUNT(*) AS n FROM f;"""
ROWS, statuses, flooded = 30_000, collections.Counter(), collections.Counter()


def flood(lane, end):
    """Sends large batches back to back, and ignores Retry-After."""
    for number in itertools.count():
        if time.time() > end or statuses[200] > 1500:  # more would pass the log's size limit, and expire what is checked
            return
        at = now()
        body = f'{{"source": "f{lane}-{number}", "from": {at}, "until": {at + 1}, "last": true, "rows": [' + ",".join([f'{{"ts":{at},"v":1}}'] * ROWS) + "]}"
        for turn in itertools.count(lane):
            status, reply = c.call(c.nodes[turn % 3], "/v1/streams/f/batches", body, 10)
            statuses[status] += 1
            if status not in (0, 429, 503):
                break
            time.sleep(0.1)
        if status == 200 and not reply["late_windows"]:
            flooded[at // 1000] += ROWS


def fill(*nodes):
    say("fill", nodes)
    for node in nodes:
        subprocess.run(f"cat /dev/zero > {node}/filler", shell=True, stderr=subprocess.DEVNULL)


def free(*nodes):
    for node in nodes:
        os.remove(node + "/filler")
    clients.flowing("once there is room again")
    check("the warnings of a full disk clear", eventually(lambda: not any("disk-full" in str(c.warnings(n) or "") for n in c.nodes), 90),
          [c.warnings(n) for n in c.nodes])


with Cluster({"ams": ("europe", 3, ["m", "f"])}, SQL, disk_mib=300) as c:
    clients = Clients(c)
    for node, query in itertools.product(c.nodes, ["totals", "flooded"]):
        clients.watch(node, query, clients.first)
    for index in range(6):
        clients.run(clients.probe, "ams", "m", index, lambda dice: [{"v": dice.randrange(10**15)} for _ in range(600)])
    time.sleep(10)
    steady, lanes = now() // 1000, [spawn(flood, lane, time.time() + 25) for lane in range(90)]
    time.sleep(12)
    c.restart("ams-2")
    for lane in lanes:
        lane.join()
    check("overload gives no final refusal", set(statuses) <= {0, 200, 429, 503}, statuses)
    clients.flowing("after the flood")
    fill("ams-1")
    check("a full disk is reported", eventually(lambda: "ingest-disk-full" in (c.warnings("ams-1") or ())))
    c.restart("ams-1")
    clients.flowing("beside a member that restarts on a full disk", ["ams-2", "ams-3"])
    fill("ams-2", "ams-3")
    check("full disks are reported", eventually(lambda: sum("ingest-disk-full" in (c.warnings(n) or ()) for n in c.nodes) >= 2))
    reply = c.command("retention", {"retention_s": 7200}, "PUT")
    check("the catalog takes a change while all disks are full", reply[0] == 200, reply)
    c.restart("ams-3")
    time.sleep(15)
    free(*c.nodes)
    clients.stop()
    clients.judge_order()
    clients.judge_lateness(steady)
    rows = clients.rows("m")
    clients.judge("totals", lambda w: [[*k, len(g), sum(r["v"] for r in g)] for k, g in grouped(rows[w["window"]], "source")])
    clients.judge("flooded", lambda w: [[flooded[w["window"]]]])
    clients.judge_export("ams", "m")
