#!/usr/bin/env python3
"""A site is retired as the manual says, and a one-node site is added near it. `site add` fills the new trio with two of the retired,
dead nodes. The new site never takes a batch, and no command changes its trio.

--control puts the new site nearer to ams than to the retired site."""
import sys, time
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY totals AS SELECT COUNT(*) AS n FROM m;"
c = Cluster({"ams": dict(nodes=3, location=[52.4, 4.9]), "fra": dict(nodes=3, consoles=False, location=[50.1, 8.7])}, SQL, ["m"], patience=5).form()
Probe(c, c.names("ams"), "p", lambda: [{"v": 1}], site="ams")
console = Console(c, "ams-1", "totals")
need(console.flows(), "no windows")
need(c.command("site", "suspend", "fra").returncode == 0, "not suspended")
for node in c.names("fra"):
    need(c.api(f"nodes/{node}/drain", {})[0] == 200, "not drained")
need(eventually(lambda: not any(n["replicas"] or n["member"] for n in c.api("nodes")[1]["nodes"] if n["site"] == "fra")), "fra is not empty")
c.kill(*c.names("fra"))
time.sleep(15)

c.add_site("new", nodes=1, consoles=False, location=[51.5, 0] if CONTROL else [48.1, 11.6])
c.save()
if c.command("site", "add", "new").returncode:
    verdict(0, "the site was refused")
c.start("new-1")


def trio():
    return next(s for s in c.api("catalog", at="ams-1")[1]["sites"] if s["name"] == "new")["ingest"]


def save():
    return c.call("new-1", "/v1/streams/m/batches", {"site": "new", "source": f"s{now()}", "from": now() - 10, "until": now(), "last": True, "rows": []})


say("its trio:", trio())
if eventually(lambda: save()[0] == 200, 60):
    verdict(0, f"the new site takes batches, with the trio {trio()}")
c.command("status")
for old in [node for node in trio()[0] if node.startswith("fra")]:
    c.command("nodes", "replace", old, "--with", "ams-1", "--force")
c.site("new")["ingest"] = ["new-1", "ams-1", "ams-2"]
c.save()
c.command("site", "add", "new", "--force")
c.command("nodes", "remove", "new-1", "--force")
if eventually(lambda: save()[0] == 200, 20):
    verdict(0, f"a command has mended the trio: {trio()}")
need(console.flows(), "no windows")
verdict(1, f"the new site's trio is {trio()}, and a batch gets {save()}")
