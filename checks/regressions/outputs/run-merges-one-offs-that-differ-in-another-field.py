#!/usr/bin/python3
"""A script posts each lost ping as a one-off, with its time in whole seconds and a field `seq` that is no column. The cluster counts all three,
and `braid run` over one export must too. With --control `seq` is a column."""
from exporting import *

own_network()
SQL = f"""CREATE STREAM s (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT{", seq BIGINT" * CONTROL});
CREATE QUERY q AS SELECT COUNT(*) AS lost FROM s WHERE rtt_us IS NULL;"""
c = Cluster({"ams": 3}, SQL).form()
time.sleep(3)
window = this_window() + 3
for seq in 1, 2, 3:
    one_off(c, [{"ts": window * 1000, "target": "192.0.2.7", "rtt_us": None, "seq": seq}])
given = c.windows("ams-1", "q", window, window + 1)
need(given[window]["rows"] == [{"lost": 3}], f"the cluster gave {given[window]}")
export(c, "s", "s.jsonl", window, window)
print(text_of("s.jsonl"))
conclude(unmarked_differences(given, run(c, SQL, "q", "--input", "s=s.jsonl")))
