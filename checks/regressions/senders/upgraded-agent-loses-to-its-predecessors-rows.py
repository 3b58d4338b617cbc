#!/usr/bin/env python3
"""An agent of 0.7 is replaced by one of this release, with the same source and spool, on a feed whose rows are 2 s old when they come.
LATEST must keep each key's newest row. RELEASE_0_7 names a built checkout of 0.7.
--control has this release before and after, and --both-old has 0.7."""
from rig import *

COLUMNS, LAG = "ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT", 2000
OLD = need(os.environ.get("RELEASE_0_7"), "RELEASE_0_7 must name a built checkout of 0.7")
c = Cluster({"ams": 3}, f"CREATE STREAM s ({COLUMNS}); CREATE QUERY q AS SELECT k, v FROM LATEST(TABLE s, DESCRIPTOR(ts), DESCRIPTOR(k));").form()


def agent(is_old):
    return launch([OLD + "/bin/braid" if is_old else BRAID, "agent", "--format", "jsonl", "--stream", "s", "--columns", COLUMNS, "--key", "k",
                   "--site", "ams", "--source", "feed", "--spool", "spool", "--to", c.urls()], "agent.log", {"BRAID_JAVA_OPTS": TOOL}, stdin=subprocess.PIPE)


def give(process, millis, value):
    process.stdin.write("".join(json.dumps({"ts": millis, "k": k, "v": value}) + "\n" for k in range(10)).encode())
    process.stdin.close()
    need(process.wait(60) in (0, 1), "the agent failed: " + text_of("agent.log"))


first = agent(not CONTROL)
time.sleep(6)
give(first, began := now() - LAG, 1)
give(agent("--both-old" in sys.argv), began + LAG - 500, 2)
say(text_of("agent.log"))
rows = c.windows("ams-1", "q", last := this_window() + 3, last)[last]
say(rows)
need(len(rows["rows"]) == 10, "the table lacks keys")
stale = [row for row in rows["rows"] if row["v"] != 2]
conclude(stale and f"{len(stale)} of 10 keys keep the row that is 1.5 s older, and came first")
