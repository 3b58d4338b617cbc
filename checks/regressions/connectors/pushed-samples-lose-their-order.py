#!/usr/bin/python3
"""One request has a counter's last three samples, a second apart. LATEST must give the newest. --control sends each by itself, when it is taken."""
from rig.pushing import *

COLUMNS = 'ts TIMESTAMP NOT NULL, metric VARCHAR, "value" DOUBLE'
c = Cluster({"ams": 3}, f'CREATE STREAM s ({COLUMNS}); CREATE QUERY q AS SELECT "value" FROM LATEST(TABLE s, DESCRIPTOR(ts), DESCRIPTOR(metric));').form()
agent, first, samples = Listening(c, "--stream", "s", "--columns", COLUMNS.replace('"', "")), this_window() - 10, []
need(eventually(lambda: agent.post(b"\0") == 204), "the agent does not listen")
for count in 1, 2, 3:
    time.sleep(1)
    samples.append(series({"__name__": "requests_total"}, now(), count))
    if CONTROL or count == 3:
        need(agent.post(snappy(b"".join(samples))) == 204, "the samples were not taken")
        samples.clear()
window = this_window() + 2
rows = c.windows("ams-1", "q", window, window)[window]["rows"]
conclude(rows != [{"value": 3}] and f"LATEST gives {rows}, not 3. The saved rows: {[(row['ts'], row['value']) for row in exported(c, first, 's')]}")
