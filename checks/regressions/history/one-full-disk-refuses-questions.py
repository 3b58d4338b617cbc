#!/usr/bin/env python3
"""One member's disk is full. A question whose part has 25 MB must be answered, since the others have the rows and the room. --control: it has room."""
from rig import *

own_network()
ask = lambda node: c.call(node, "/v1/select", "SELECT length(string_agg(pad, '')) AS n FROM s", 90)
c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, pad VARCHAR) WITH (retention = '1 d');")
c.real_disks()
c.form()
for _ in range(50):
    need(c.send(c.nodes, {"source": "p", "rows": [{"ts": now(), "pad": random.randbytes(2500).hex()} for _ in range(200)]})[0] == 200, "not saved")
time.sleep(2)
right = ask("ams-1")
need(right[0] == 200 and right[1]["rows"] == [{"n": 50_000_000}] and all(ask(node) == right for node in c.nodes), right)
wrong = []
for full in c.nodes:
    if not CONTROL: subprocess.run(["fallocate", "-l", str(shutil.disk_usage(full).free - (100 << 20)), full + "/filler"], check=True)
    time.sleep(5)
    wrong += [(full + " is full", "asked at " + node, answer) for node in c.nodes if (answer := ask(node)) != right]
    if CONTROL: continue
    subprocess.run(["dd", "if=/dev/zero", f"of={full}/filler", "oflag=append", "conv=notrunc", "bs=4096"], capture_output=True)
    wrong += [(full + " has no byte left", "asked at " + node, answer) for node in c.nodes if (answer := ask(node)) != right]
    os.remove(full + "/filler")
conclude(wrong)
