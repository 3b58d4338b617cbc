#!/usr/bin/env python3
"""The whole cluster reboots with right clocks. Half a minute later one site reboots again, with clocks that are ten minutes ahead, while the other stays up.
--control leaves out the first reboot."""
import uuid
from rig import *
from rig import layout

own_network()


def reboot(c, nodes):
    c.kill(*nodes)
    for node in nodes: open(c.homes[node] + "/boot_id", "w").write(f"{uuid.uuid4()}\n")
    c.form(*nodes)


c = Cluster({"a": 3, "b": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT) WITH (outage_grace = '20 s');\nCREATE QUERY q AS SELECT COUNT(*) AS n FROM m;")
layout.on_machines(c, *([node] for node in c.nodes))
for node in c.nodes: c.clock(node, 0)
c.form()
time.sleep(12)
if not CONTROL: reboot(c, c.nodes)
probes = [Probe(c, c.at["b"], f"p{i}", layout.one_row) for i in range(3)]
time.sleep(5)
since = this_window()
time.sleep(20)
need(not layout.late(probes, since), "rows were late before the clocks went wrong")
c.pause(*c.at["b"])
for node in c.at["b"]: c.clock(node, 600)
reboot(c, c.at["b"])
time.sleep(30)
for node in c.at["b"]: c.clock(node, 0)
time.sleep(15)
late = layout.late(probes, since)
conclude(late and f"the probes keep the true time, and have late rows in {len(late['p0'])} windows, the last of which ended {this_window() - late['p0'][-1]} s ago")
