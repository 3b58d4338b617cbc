#!/usr/bin/env python3
"""recovered-twice.py SEED ams|nyc: most of the catalog's members die, a cut parts the rest, and both sides recover it. The runbook then keeps the named side.

Meanwhile each side creates a query and revokes a token, and ams lends a dead member's seat to its spare. Both must warn when they meet.
In the end both sides' changes must hold, every window must equal the answer over the receipts, and each site must export all its rows."""
from rig import *
from rig.drawn import *
from rig.judging import Recorder
from rig.layout import members
from rig.wide import WideCluster
from rig.written import *

SEED, KEPT, names = int(sys.argv[1]), sys.argv[2], ["ams", "nyc", "fra"]
draw, queries = random.Random(SEED), {name: Written(WRITTEN[name].sql, WRITTEN[name].answer, "") for name in ("totals", "newest", "site_table", "site_hours", "reader")}
c = WideCluster({"ams": {"nodes": 4, "ingest": [["ams-1", "ams-2", "ams-3"]]}, "nyc": 3, "fra": 3},
                STREAM.replace(" WITH (failover = '500 ms')", "") + VIEWS + "".join("CREATE " + query.text(name) for name, query in queries.items()), heap="320m").form()
record, began, c.at["ams"] = Recorder(c, 3), this_window(), c.at["ams"][:3]
for name, query in queries.items():
    record.adopt(name, query)
probes = [spawn(record.probe, random.Random(f"{SEED}/{site}/{n}"), site, f"{site}-{n}", 5, 0) for site in names for n in range(2)]


def check(held, words):
    held or (record.wrong.append(words), say("WRONG", words))


def command(*words):
    done = c.command(*words)
    check(done.returncode == 0, f"braid {words} failed")
    return done.stdout


time.sleep(15)
voters = c.must("status")["members"]
dead = [draw.choice(its) for site in names if (its := [node for node in c.at[site] if node in voters])]
dead += ["ams-4"] * (len(dead) < 3)
need(2 * len(set(dead) & set(voters)) > len(voters), f"no majority of {voters} can die")
say("FAULT of", voters, "these die:", dead), c.kill(*dead), time.sleep(5)
sides = {"ams": [node for node in c.processes if node[:3] == "ams"], "nyc": [node for node in c.processes if node[:3] != "ams"]}
c.cut(c.names("ams")), time.sleep(8)
tokens = {side: c.braid("token", "--role", "read").stdout.strip() for side in sides}
for side, nodes in sides.items():
    command("catalog", "recover", *nodes[:3], "--force", "--at", nodes[0])
    command("revoke", tokens[side], "--at", nodes[0])
    say(c.api("sql", f"CREATE QUERY only_{side} AS SELECT COUNT(*) AS n FROM m", at=nodes, seconds=20))
seats = lambda nodes: {trio["name"]: trio["members"] for trio in c.api("trios", at=nodes)[1]["trios"]}
eventually(lambda: "ams-4" in seats(sides["ams"])["ams"], 45, 1), time.sleep(8)
say("seats:", {side: seats(nodes) for side, nodes in sides.items()})
c.heal()
warning = lambda nodes: next((text for code, text in c.problems(nodes) if code == "catalog-split"), None)
for side, nodes in sides.items():
    check(text := eventually(lambda: warning(nodes), 30, 1), side + " does not warn"), say(text)
kept, other = sides[KEPT], sides["ams" if KEPT == "nyc" else "nyc"]
open("other.json", "w").write(c.braid("catalog", "backup", "--without-rows", "--at", other[0]).stdout)
command("catalog", "recover", *kept[:3], "--force", "--at", c.placer(kept[0]))
check(eventually(lambda: not warning(other) and c.placer(other[0]) in kept, 60, 1), "the other side does not follow")
command("catalog", "restore", "other.json", "--at", kept[0])
goal = this_window()
check(eventually(lambda: all(events and events[-1][0] >= goal for (_, node), events in record.seen.items() if node not in dead), 90), f"results stand still: {c.problems()}")
say("seats:", seats(kept)), c.start(*dead), check(c.ready(*c.nodes), "the dead nodes did not come back"), time.sleep(10)
for node in c.nodes:
    check(all(c.call(node, "/v1/queries/totals", token=token)[0] == 401 for token in tokens.values()), node + " takes a revoked token")
    check(all(c.call(node, f"/v1/queries/only_{side}")[0] == 200 for side in sides), node + " lacks a query")
record.is_over = True
for probe in probes: probe.join(60)
time.sleep(4)
for site in names:
    wanted = sorted((batch["source"], row["ts"]) for its, batch, _, _ in record.receipts.values() if its == site for row in batch["rows"])
    for node in members(c, site):
        status, lines = eventually(lambda: (reply := c.export(node, began - 5, this_window() - 2, "m"))[0] == 200 and reply, 30, 1) or (0, [])
        check(sorted((line["source"], row["ts"]) for line in lines for row in line.get("rows", [])) == wanted, f"the export of {node} ({status}) differs from the receipts")
say("at the end:", c.problems())
record.finish(probes)
