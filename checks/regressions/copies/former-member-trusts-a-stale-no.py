#!/usr/bin/env python3
"""Two streams keep raw rows. A keeper's seat moves to a node on the other keeper's machine, so the third member must copy both, over a narrow link.
Once the old keeper has deleted files, the shared machine loses its disk. --control: the third member has no old answer, since it is a new node.
--guest: the first two share a machine from the start, and the third's seat moves to a spare that was once lent the first's."""
from rig.asking import *
from rig.layout import members, on_machines, relist

own_network()
STREAMS, GUEST = ["s", "z"], "--guest" in sys.argv
c = Cluster({"ams": 4}, "".join(f"CREATE STREAM {name} (ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR) WITH (retention = '30 d');" for name in STREAMS), retention="60s")
pair, old, lone = ["ams-1", "ams-2"], "ams-3", "ams-4"
kept = lambda node: {name: sum(map(os.path.getsize, glob.glob(f"{c.data(node)}/history/rows/{name}/*/*/*.parquet"))) >> 20 for name in STREAMS}
c.site("ams")["ingest"] = [*pair, old] if GUEST or CONTROL else [pair[0], old, lone]
on_machines(c, pair, [old], [lone])
c.form()
for name in STREAMS * 10:
    save(c, "ams", [{"v": v, "t": noise(10_000)} for v in range(100)], name)
last = this_window() + 1
if GUEST:
    time.sleep(65)
    c.kill(pair[0])
    need(eventually(lambda: lone in members(c, "ams"), 90, 1), "no seat was lent")
    time.sleep(10)
    c.start(pair[0])
    need(eventually(lambda: lone not in members(c, "ams"), 90, 1), "the seat did not go back")
    time.sleep(15)
c.at["ams"] = c.site("ams")["ingest"]
c.await_expiry("ams", "s", last)
need(all(kept(old).values()), "the rows were not kept")
narrow(c, lone, 100)
need(relist(c, "ams", [*pair, lone]), "the list was not changed")
need(eventually(lambda: old not in members(c, "ams"), 60, 1), "the seat did not move")
eventually(lambda: not all(kept(old).values()), 40)
say("MiB of files:", {node: kept(node) for node in c.nodes})
c.kill(*pair)
c.wipe(*pair)
c.heal()
if lost := [name for name in STREAMS if not kept(old)[name] and not kept(lone)[name]]:
    bug(f"one machine was lost, and no node has the 1,000 acknowledged rows of {' or '.join(lost)}")
fine("a copy of each stream is left")
