#!/usr/bin/env python3
"""A site is cut off for 8 s, and as it returns the placer's site is cut off for 7 s. A query with leave_out_after = '12 s' must count both throughout.
With --control the first site is back 4 s before the second goes."""
from rig import *

own_network()
SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);\n" + "".join(
    f"CREATE QUERY {name} WITH (leave_out_after = '{seconds} s') AS SELECT site, {value} AS n FROM m GROUP BY site;\n"
    for name, seconds, value in (("hasty", 2, "SUM(v)"), ("patient", 12, "COUNT(*)")))
c = Cluster({site: 3 for site in ("ams", "fra", "lon", "par")}, SQL, heap="256m", patience=5)
c.home = os.environ.get("RELEASE", c.home)
c.java += " -XX:-AOTCompileEagerly"
c.form()
probes = [Probe(c, nodes, site, lambda: [{"v": 1}], site=site) for site, nodes in c.at.items()]
consoles = [Console(c, nodes[0], "patient") for nodes in c.at.values()]
hasty = Console(c, "ams-1", "hasty")
is_whole = lambda: all(x.flows(60) and len(x.windows[-1]["rows"]) == 4 for x in [hasty, *consoles])
for attempt in range(3):
    need(eventually(is_whole, 120), "the windows never had all sites")
    time.sleep(10)
    page = need(eventually(lambda: (page := c.status()).get("from_placer") and page), "no placer")
    second = page["placer"][:3]
    first = next(member[:3] for member in page["members"] if member[:3] != second)
    say("the placer is", page["placer"], "of", page["members"], "; cutting", first, "and then", second)
    began = this_window()
    c.cut(c.at[first]), time.sleep(8)
    if CONTROL:
        c.heal(), time.sleep(4)
    cut_at = now()
    a, b = c.peer_ports(c.at[second]), c.peer_ports([node for node in c.nodes if node[:3] != second])
    c.nft("table ip cut {}\ndelete table ip cut\ntable ip cut { chain c { type filter hook output priority -400;\n"
          f"udp sport {a} udp dport {b} drop\nudp sport {b} udp dport {a} drop\n" + "}\n}\n")
    time.sleep(7), c.heal()
    need(now() - cut_at < 8500, "the cut took too long")
    need(all(x.flows(90) for x in consoles), "the windows did not go on")
    time.sleep(5)
    say("now the placer is", c.placer(), *("\n    " + line for line in c.logged("patient leaves out")))
    lacking = sorted({event["window"] for x in consoles for event in x.windows if event["window"] >= began and second in event.get("left_out_sites", [])})
    if lacking:
        shown = next(event for x in consoles for event in x.windows if event["window"] == lacking[0])
        receipted = sum(row["source"] == second for w in lacking for row in counted(probes)[w])
        bug(f"{second} was cut off for 7 s from {cut_at / 1000:.1f}, and a query that waits 12 s left it out of windows {lacking[0]} to {lacking[-1]}, "
            f"which lack {receipted} rows that receipts called on time: {shown}")
fine("the patient query always counted the placer's site")
