#!/usr/bin/env python3
"""Three rows of one key and second come on time, and the second's newest comes late. The tables of a live query must keep that second's
count and verdict, those of a query that waits must count all four, and `braid run` must agree. --control: the late row is older than the others."""
from rig import *

VIEW = "CREATE VIEW {0} AS SELECT MAX(ts) AS ts, k, ARG_MAX(kind, ts) AS kind, COUNT(*) AS n FROM s GROUP BY k {1};"
QUERY = "CREATE QUERY {0} {1} AS SELECT kind, n FROM LATEST(TABLE {2}, DESCRIPTOR(ts), DESCRIPTOR(k));"
WAITS = "WITH (allowed_lateness = '10 s')"
SQL = ("CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT, kind VARCHAR);" + VIEW.format("counts", "") + VIEW.format("flaps", "HAVING COUNT(*) <> 3")
       + "CREATE QUERY flapping AS SELECT * FROM flaps; CREATE QUERY flapping_waits " + WAITS + " AS SELECT * FROM flaps;"
       + QUERY.format("live", "", "counts") + QUERY.format("waits", WAITS, "counts")
       + (QUERY.format("live_verdict", "", "flapping") + QUERY.format("verdict_waits", WAITS, "flapping_waits")).replace("(ts)", "(window_time)"))
KIND = "up" if CONTROL else "down"
WANTED = {"live": [{"kind": KIND, "n": 3}], "waits": [{"kind": KIND, "n": 4}], "live_verdict": [], "verdict_waits": [{"kind": KIND, "n": 4}]}


def scenario(c):
    def send(source, kind, millis):
        rows = [{"ts": second * 1000 + each, "k": 1, "kind": kind} for each in millis]
        return c.send(c.nodes, {"source": source, "from": second * 1000, "until": second * 1000 + 50, "last": True, "rows": rows})[1]["late_windows"]

    time.sleep(3.06 - time.time() % 1)
    second = this_window()
    need(send("early", "up", [10, 20, 30]) == [], "the first rows were late")
    c.windows("a-1", "live", second + 2, second + 2)
    need(send("behind", "down", [5 if CONTROL else 40]) == [second], "the last row was not late")
    last = this_window() + 2
    shown = {query: c.windows("a-2", query, last, last)[last]["rows"] for query in WANTED}
    # A run ends with its last row's window.
    c.send(c.nodes, {"source": "end", "rows": [{"k": 2}]})
    end = this_window() + 1
    c.windows("a-1", "live", end, end)
    c.braid("export", "s", "s.jsonl", "--from", str(second), "--to", str(end))
    ran = [json.loads(line) for line in c.braid("run", "q.sql", "--input", "s=s.jsonl").stdout.splitlines()]
    again = {result["query"]: result["rows"] for result in ran if result["window"] == last and result["query"] in WANTED}
    verdict(int(not shown == again == WANTED), f"the cluster gave {shown}, and braid run {again}")


Cluster({"a": 3}, SQL).run(scenario)
