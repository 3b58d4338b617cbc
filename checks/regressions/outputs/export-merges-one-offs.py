#!/usr/bin/env python3
"""Two different one-offs of one source have a row in common, and the export's --only (or its span) cuts away the rows that differ.
--control exports everything."""
from rig import *

cluster = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);"
                  "CREATE QUERY q AS SELECT COUNT(*) AS lost FROM s WHERE target = '192.0.2.7' AND rtt_us IS NULL;", jit=True, patience=10).form()
time.sleep(3)
window = int(time.time()) + 3
for rtt in 18250, 18300, 18275:  # three rounds of pings, stamped in whole seconds; one target is dead
    status, text = cluster.call("ams-1", "/v1/streams/s/batches", {"source": "script", "rows": [
        {"ts": window * 1000, "target": "192.0.2.7", "rtt_us": None}, {"ts": window * 1000, "target": "192.0.2.9", "rtt_us": rtt}]})
    need(status == 200 and not text["late_windows"], text)
live = cluster.windows("ams-1", "q", window - 3, window + 1)[window]["rows"]
need(live == [{"lost": 3}], f"the cluster gave {live}")
done = braid("export", "s", "s.jsonl", "--from", str(window), "--to", str(window), *([] if CONTROL else ["--only", "target=192.0.2.7"]))
need(done.returncode == 0, done.stderr)
print(done.stdout + text_of("s.jsonl"))
ran = json.loads(braid("run", "q.sql", "--input", "s=s.jsonl").stdout)["rows"]
verdict(0 if ran == live else 1, f"the cluster gave {live}, and braid run {ran}")
