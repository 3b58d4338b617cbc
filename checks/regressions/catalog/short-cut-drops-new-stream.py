#!/usr/bin/env python3
"""A client sends a DROP STREAM or DROP VIEW to a node that is cut off for 2 s, and hangs up. At another node it then drops the object and makes it again.
The new one must last. --control sends the cut-off node nothing. RELEASE=DIR runs another built checkout."""
from rig import *

own_network()
c = Cluster({"ams": 3}, TOTALS)
c.home = os.environ.get("RELEASE", HOME)
c.token = os.environ["BRAID_TOKEN"] = c.braid("token", "--role", "admin").stdout.strip()
c.form()
lost = []
for kind, name, body in ("STREAM", "new_stream", "(ts TIMESTAMP NOT NULL)"), ("VIEW", "new_view", "AS SELECT v FROM s"):
    create, drop = f"CREATE {kind} {name} {body};", f"DROP {kind} {name};"
    c.must("sql", create)
    time.sleep(2)
    placer = need(eventually(c.placer), "no placer")
    node = next(node for node in c.nodes if node != placer)
    c.cut([node])
    threading.Timer(2, c.heal).start()
    need(CONTROL or c.call(node, "/v1/sql", drop, timeout=0.5)[0] == 0, "the DROP was answered")
    for text in drop, create:
        need(c.api("sql", text, at=placer)[0] == 200, text + " was refused")
    time.sleep(6)
    if name not in json.dumps(c.must("catalog")):
        lost.append(name)
conclude(lost and f"{lost} are gone, though each CREATE got 200")
