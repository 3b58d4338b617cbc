#!/usr/bin/env python3
"""A console site is cut off and left out, is back for under a second, and is cut off again along with a second. Every answer about the query's results must name
each site that a window in it has left out. --control: both stay back."""
from rig import *
from rig.wide import WideCluster

SITES = ["ams", "nyc", "fra", "chi", "tyo"]
c = WideCluster({site: {"nodes": 3, "consoles": site in SITES[:3]} for site in SITES}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);"
                "CREATE QUERY q WITH (leave_out_after = '2 s') AS SELECT COUNT(*) AS n FROM m;", heap="256m").form()
probes, judged = [Probe(c, c.at[site], site, lambda: [{"v": 1}], site=site) for site in SITES], []
consoles = [Console(c, c.at[site][0], "q") for site in SITES[:3]]


def ask(node, since):
    status, page = c.call(node, "/v1/select", f"SELECT n, window_left_out_sites AS sites FROM q WHERE window_time >= to_timestamp({since})", 15)
    lacking = {site for row in page["rows"] for site in SITES if site in (row["sites"] or "")} if status == 200 else set()
    if lacking:
        judged.append(node)
        if lacking - set(page.get("left_out_sites", [])):
            bug(f"at {node}, the windows read leave out {lacking}, and the answer says { {key: page.get(key) for key in ('left_out_sites', 'ends_at')} }")


time.sleep(10)
for site, second, moment in [("nyc", "ams", 0.1), ("ams", "fra", 0.05), ("fra", "nyc", 0), ("nyc", "fra", 0.15), ("ams", "nyc", 0.1), ("fra", "ams", 0.9)]:
    since = this_window() - 10
    c.cut(c.at[site]), time.sleep(7), c.wan("heal", c.at[site], c.others(c.at[site])), time.sleep(moment)
    CONTROL or c.cut(c.at[site] + c.at[second])
    asking = [time.sleep(0.3) or spawn(ask, node, since) for _ in range(2) for each in SITES[:3] for node in c.at[each]]
    time.sleep(3), c.heal()
    for thread in asking: thread.join()
    say(site, "was back for", moment, "s;", len(judged), "answers have read windows that leave a site out"), time.sleep(10)
need(judged, "no answer read a window that leaves a site out")
fine(f"{len(judged)} answers named their sites")
