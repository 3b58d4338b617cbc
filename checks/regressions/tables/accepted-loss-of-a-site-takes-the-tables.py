#!/usr/bin/env python3
"""One of two sites loses all its disks, and the runbook's steps reopen its trio. The other site has a whole copy of every table with a primary key.
The rows must be kept, or the operator told beforehand. --control gives the runbook's other step, stop-waiting, which shows that the copy is whole."""
from rig import *

c = Cluster({"ams": 3, "lon": 3}, TOTALS).form()
c.must("sql", "CREATE TABLE owners (k BIGINT, who VARCHAR, PRIMARY KEY (k)); INSERT INTO owners VALUES (1, 'Aurora'), (2, 'Borealis');")
keepers = [n["name"] for n in c.must("nodes")["nodes"] if "_tables" in n["trios"]]
sound, hit = sorted(c.at, key=lambda site: len(set(keepers) & set(c.names(site))))
lost, at = [node for node in keepers if node in c.names(hit)], sound + "-1"
need(len(lost) == 2, f"the table trio is {keepers}")
time.sleep(15)
c.kill(*c.names(hit))
c.wipe(*c.names(hit))
c.start(*c.names(hit))
need(eventually(lambda: sum(code == "ingest-history-lost" for code, _ in c.problems(at)) >= 2, 120, 1), "the trio doesn't show its loss")
if "table" in c.command("nodes", "accept-loss", lost[0], "--at", at).stderr:
    fine("the command names the tables before it is forced")
if CONTROL:
    for node in lost:
        c.command("nodes", "stop-waiting", node, "--force", "--at", at)
else:
    c.command("site", "suspend", hit, "--force", "--at", at)
    need(c.command("nodes", "accept-loss", lost[0], "--force", "--at", at).returncode == 0, "accept-loss was refused")
    c.command("site", "resume", hit, "--at", at)
time.sleep(10)
status, page = c.api("tables/owners/rows", seconds=40, at=at)
if status == 200 and len(page["rows"]) == 2:
    fine("the table has its rows")
bug(f"the table's rows get {status} {page}")
