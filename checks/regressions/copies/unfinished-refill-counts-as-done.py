#!/usr/bin/env python3
"""The disks of a trio's first two members are swapped in turn, each after `ok-to-stop` has said yes. While the first copies the raw history,
the second is down for 50 s. No row may be lost. --control: it stays up. --small-disk: it stays up, but the new disk has no room for history."""
from rig.asking import *

own_network()
SMALL = "--small-disk" in sys.argv
c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT, pad VARCHAR) WITH (retention = '1 d');", retention="1m").form()
for n in range(24):
    save(c, "ams", [{"v": n, "pad": noise(4000)} for _ in range(200)])
last, COUNT = this_window() + 1, "SELECT count(*) AS n FROM s WHERE v >= 0"
Probe(c, c.nodes, "p", lambda: [{"v": -1}], "s")
need(answer(c, "ams-3", COUNT) == [{"n": 4800}], "the rows were never there")
c.await_expiry("ams", "s", last)
need(may_stop(c, "ams-1", 60), "ams-1 may not stop")
say("only Parquet has the rows:", files(c, "ams-2"))

if SMALL and not CONTROL:
    c.kill("ams-1")
    subprocess.run("mount -t tmpfs -o size=1500m none ams-1 && fallocate -l 1360m ams-1/other", shell=True, check=True)
    c.start("ams-1")
    need(c.ready("ams-1"), "ams-1 did not come back")
else:
    narrow(c, "ams-1", 400)
    swap_disk(c, "ams-1")
    need(eventually(lambda: glob.glob(c.data("ams-1") + "/history/scratch/*/*.parquet"), 60, 0.05), "no copy began")
    if not CONTROL:
        c.kill("ams-2")
    c.heal()
    if not CONTROL:
        time.sleep(49)
        narrow(c, "ams-1", 1000)
        c.form("ams-2")
if not may_stop(c, "ams-2", 40 if SMALL else 150):
    fine("ok-to-stop goes on saying no")
held, whole, warnings = sum(files(c, "ams-1").values()), sum(files(c, "ams-2").values()), c.warnings("ams-1")
say(f"ams-2 may stop. It has {whole} bytes of history, and ams-1 has {held}, with the warnings {warnings}")
swap_disk(c, "ams-2")
c.heal()
if SMALL and not CONTROL:
    os.remove("ams-1/other")
status, rows = ask(c, "ams-3", COUNT, 30)
if (status, rows) == (200, [{"n": 4800}]):
    fine("every row is still there")
left = {node: sum(files(c, node).values()) for node in c.nodes}
need(max(left.values()) < whole - 300_000, f"no answer, though some node has the files: {status} {rows}")
bug(f"ok-to-stop said yes while ams-1 had {held} of {whole} bytes of history; rows are gone from every node {left}: {status} {rows}")
