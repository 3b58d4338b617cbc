#!/usr/bin/env python3
"""A member is cut off from the other nodes, and its site then gains a stream. A hedged batch of that stream must not get a final refusal
from that member while another saves it. --udp: it loses only its datagrams. --control: nothing is cut off."""
from rig import *

own_network()


def scenario(c):
    c.probe("ams", 1, "s", lambda: {"v": 1, "t": ""})
    need(c.watch("ams-1", "q").flows(), "no windows flow")
    if not CONTROL:
        c.cut(["ams-3"]) if "--udp" in sys.argv else c.unplug(["ams-3"], http=False)
    need(c.api("sql", "CREATE STREAM more (ts TIMESTAMP NOT NULL);", at="ams-1")[0] == 200, "no stream was made")
    need(c.api("sites", {**c.site("ams"), "streams": ["s", "more"]}, at="ams-1")[0] == 200, "the site did not gain it")
    time.sleep(20)
    batch = {"source": "p", "from": now() - 250, "until": now() + 250, "last": True, "rows": [{"ts": now()}]}
    refusal, receipt = c.post("ams-3", batch, "more"), c.send(["ams-1"], batch, stream="more")
    need(receipt[0] == 200, f"a sound member answered {receipt}")
    conclude(refusal[0] not in (0, 200, 429, 503) and f"the cut-off member answered {refusal}, and another saved the batch")


c = Cluster({"ams": 3}, TOTALS)
c.by_group = True
c.run(scenario)
