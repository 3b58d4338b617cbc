#!/usr/bin/env python3
"""Every console node is too short of room for history, for longer than the cluster's retention. Windows flow all the while.
Once there is room, a query that keeps its results for 30 days must have them all. --control is short of room for 20 s."""
from rig import *

own_network()
c = Cluster({"ams": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT);\nCREATE QUERY kept WITH (retention = '30 d') AS SELECT COUNT(*) AS n FROM m;", retention="60s")
c.real_disks()
c.form()
console = Console(c, "ams-1", "kept")
need(console.flows(), "no windows")
Probe(c, c.nodes, "p", lambda: [{"k": 1}] * 5)
for node in c.nodes:
    subprocess.run(["fallocate", "-l", str(shutil.disk_usage(node).free - (180 << 20)), node + "/filler"], check=True)
time.sleep(20 if CONTROL else 150)
say(c.problems())
need(console.flows(10), "windows stopped")
for node in c.nodes:
    os.remove(node + "/filler")
shown = {w["window"]: w["rows"][0]["n"] for w in list(console.windows)}
status, page = c.api("select", "SELECT count(*) AS windows, sum(n) AS n FROM kept"
                               f" WHERE window_time >= to_timestamp({min(shown)}) AND window_time <= to_timestamp({max(shown)})", seconds=45)
conclude((status != 200 or page["rows"] != [{"windows": len(shown), "n": sum(shown.values())}])
         and f"the {len(shown)} windows that the console got give {status} {page}")
