#!/usr/bin/env python3
"""Two new queries fetch a large table across a link with eight times the room that live traffic needs. A protected query must stay on time.
--control: the table is nearly empty."""
from rig import *
from rig.wide import WideCluster

READER = "CREATE QUERY routes_{0} AS SELECT {0}(x) AS x FROM LATEST(TABLE routes, DESCRIPTOR(ts), DESCRIPTOR(k));"
c = WideCluster({"ams": 3, "nyc": 3}, NUMBERS + NUMBERS.replace("measurements", "routes") + READER.format("max")
                + "CREATE QUERY live AS SELECT MAX(x) AS x FROM (SELECT k, SUM(x) AS x FROM measurements GROUP BY k);", heap="1g").form()
need(c.must("queries/live")["priority"] == "protected", "the query is not protected")
for site in 40 * list(c.at):
    rows = [{"k": random.randrange(2**50), "x": random.randrange(2**50)} for _ in range(1 if CONTROL else 10000)]
    need(c.send(c.at[site], {"source": "loader", "rows": rows}, stream="routes")[0] == 200, "the table was not loaded")
    time.sleep(0.2)
for site in 3 * list(c.at):
    c.probe(site, 200, make_row=lambda: {"k": random.randrange(20000), "x": random.randrange(10**12)})
c.wan("cap", c.at["ams"], c.at["nyc"], 1.5)
console = c.watch("ams-1", "live")
time.sleep(10)


def late_windows(seconds):
    first = this_window()
    console.reaches(first + seconds, seconds + 60)
    got = {w["window"]: w["got"] for w in console.windows}
    return [delay for w in range(first, first + seconds) if (delay := got.get(w, now()) - (w + 1) * 1000) > 2000]


need(not late_windows(15), "windows were late from the start")
c.must("queries", READER.format("min") + READER.format("count"))
late = late_windows(60)
conclude(len(late) > 1 and f"{len(late)} of the protected query's next 60 windows were late, and one took {max(late)} ms")
