#!/usr/bin/env python3
"""A site's `ingest` lists two nodes of one machine, and then one of another. Raw rows are kept for 30 days. The first machine loses its disk after the rows
have left the logs, and the runbook's `stop-waiting` keeps what the other holds. --control: the cluster file lists the lone member first."""
from rig.asking import *
from rig.layout import on_machines

own_network()
c = Cluster({"ams": 3}, TOTALS.replace("VARCHAR)", "VARCHAR) WITH (retention = '30 d')"), retention="60s")
lone = "ams-1" if CONTROL else "ams-3"
pair = [node for node in c.nodes if node != lone]
c.site("ams")["ingest"] = c.nodes
on_machines(c, pair, [lone])
c.form()
save(c, "ams", [{"v": v} for v in range(100)])
question, right = "SELECT count(*) AS n FROM s", (200, [{"n": 100}])
c.await_expiry("ams", "s", this_window() + 1)
say("files:", {node: len(files(c, node)) for node in c.nodes})
need(ask(c, lone, question, 30) == right, "the rows were not kept")
c.kill(*pair)
c.wipe(*pair)
c.start(*pair)
need(eventually(lambda: any(code == "ingest-history-lost" for code, _ in c.problems(lone)), 90, 1), "the trio doesn't show its loss")
need(c.command("nodes", "stop-waiting", pair[0], "--force").returncode == 0, "stop-waiting was refused")
need(c.ready(*c.nodes), "the nodes are not ready")
found = ask(c, lone, question, 45)
conclude(found != right and f"one machine was lost, and the count of 100 acknowledged rows gets {found}")
