#!/usr/bin/env python3
"""A cluster of 0.4 is upgraded under load, with every kind of order in its catalog. A member then goes back to a disk of 0.4."""
from rig import *
from rig.mixed import *

own_network()
regions = {"ams": "europe", "nyc": "america", "tyo": "asia"}
c = Cluster({"ams": dict(nodes=4), "nyc": dict(nodes=1, region="america"), "tyo": dict(nodes=1, region="asia", consoles=False)},
            HEAD + "".join(text(q, 0, "WITH (regional_feeds = 'always')" * (q == "tab")) for q in TEXTS), ["m"], retention="120s")
c.home = need(os.environ.get("RELEASE_0_4"), "RELEASE_0_4 is not set")
c.token = c.braid("token", "--role", "admin").stdout.strip()
revoked = c.braid("token", "--role", "read").stdout.strip()
c.form()
sources = probes(c, regions)
consoles = [Console(c, node, query) for node in ("ams-1", "nyc-1") for query in (*TEXTS, "tab.europe")]
need(all(x.flows() for x in consoles), "no windows")


def order(path, body="", method=None):
    need(eventually(lambda: (reply := c.api(path, body, method))[0] == 200 or say(path, reply), 90, 5), path + " was refused")


def described():
    pick = lambda items, *keys: [{key: item.get(key) for key in keys} for item in items]
    backup = c.api("catalog")[1]
    return {"queries": pick(c.api("queries")[1]["queries"], "name", "state", "priority", "left_out_sites", "leave_out_after_ms", "columns", "sql", "tables_from_window"),
            "nodes": pick(c.api("nodes")[1]["nodes"], "name", "peer", "draining", "trios"), "revocations": c.api("revocations")[1]["revoked"],
            **{key: backup.get(key) for key in ("slices", "retention_s", "priorities")}}


order("queries", "CREATE QUERY gone AS SELECT COUNT(*) AS n FROM m; CREATE QUERY odd WITH (leave_out_after = '2 min') AS SELECT 'Zürich 東京 😀' AS t, COUNT(*) AS n FROM m;".encode())
order("revocations", {"token": revoked})
order("priorities/odd", {"priority": "low"}, "PUT")
order("slices/reg", {"stage": 1, "slices": 2}, "PUT")
order("retention", {"retention_s": 100}, "PUT")
order("nodes/ams-3/replace", {"with": "ams-4"})
order("nodes/ams-3/drain")
time.sleep(130)
order("sites/tyo/suspend")
order("queries/gone", None, "DELETE")
time.sleep(15)
c.pause("ams-2"); shutil.copytree("ams-2", "older"); c.resume("ams-2")
order("queries", text("cnt", 1) + text("reg", 1))
before = described()
for query in before["queries"]:
    if query["name"] in ("cnt", "reg"):  # The node that was asked may not have heard of the acknowledged replacements yet.
        query["sql"] = text(query["name"], 1).rstrip("; \n")
c.stop()
c.home = HOME
c.form()
need(all(x.flows(90) for x in consoles) or bug("no windows after the upgrade: " + c.command("status").stdout), "")
after = described()
wrong = [(key, before[key], after[key]) for key in before if before[key] != after[key]]
c.kill("ams-2"); shutil.rmtree("ams-2"); os.rename("older", "ams-2"); c.form("ams-2")
order("sites/tyo/resume")
time.sleep(20)
c.stop(); c.form()
wrong += [(x.query, x.node, "stopped") for x in consoles if not x.flows()]
if not eventually(lambda: not any(x.windows[-1].get("left_out_sites") for x in consoles), 90): wrong.append("tyo is not taken back")
wrong += [(node, "takes the revoked token") for node in c.nodes if c.call(node, "/v1/queries", token=revoked)[0] != 401]
time.sleep(5)
c.command("status")
conclude(wrong + report(sources, consoles, regions)[:3])
