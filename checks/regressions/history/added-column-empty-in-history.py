#!/usr/bin/env python3
"""Probes send a field that is no column. Once their rows are only in raw history, the column is added, and queries start from then.
They must see the values, and the copy of a LATEST query must be allowed, though its table began before the cluster. --control: the column is there from the start."""
from rig import *

ADD = "ALTER STREAM m ADD COLUMN errors BIGINT;"
TABLE = "AS SELECT COUNT(*) AS n FROM LATEST(TABLE keys, DESCRIPTOR(ts), DESCRIPTOR(k))"
SQL = ("CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT) WITH (retention = '30 d'); CREATE VIEW keys AS SELECT ts, k FROM m;"
       f"CREATE QUERY live {TABLE}; CREATE QUERY waits WITH (allowed_lateness = '6 s') {TABLE};" + ADD * CONTROL)


def scenario(c):
    c.must("retention", {"retention_s": 60}, "PUT")
    rows = lambda: [{"k": random.randrange(999), "note": 'a "b"', "errors": random.choice([1, 20, "many"])}, {"k": 0}]
    probe = Probe(c, c.nodes, "p", rows)
    first = this_window() + 3
    last = first + 10
    while c.call("a-1", f"/v1/streams/m/batches?from={last}&to={last}")[0] != 410 and this_window() < last + 300:
        time.sleep(2)
    c.await_expiry("a", "m", last)
    if not CONTROL: c.must("sql", ADD)
    c.must(f"queries?from={first}", "CREATE QUERY past AS SELECT COALESCE(SUM(errors), 0) AS errors FROM m")
    shown = [event["rows"][0]["errors"] for event in c.windows("a-2", "past", first, last).values()]
    sent = [sum(row["errors"] for row in counted([probe])[w] if isinstance(row.get("errors"), int)) for w in range(first, last + 1)]
    if shown != sent: bug(f"the sums are {shown}, and not {sent}")
    for name, options in ("live", ""), ("waits", "WITH (allowed_lateness = '6 s')"):
        status, reply = c.api(f"queries?from={first}", f"CREATE QUERY {name}_again {options} {TABLE}")
        if status != 200: bug(reply)
        keys = {row["k"] for w, rows in counted([probe]).items() if w < last for row in rows}
        table = c.windows("a-3", name + "_again", last, last)[last]["rows"]
        if table != [{"n": len(keys)}]: bug(f"{name}_again gives {table}, and not {len(keys)} keys")
    fine(f"the sums are {shown}, and the copies have {len(keys)} keys")


Cluster({"a": 3}, SQL).run(scenario)
