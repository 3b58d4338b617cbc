#!/usr/bin/env python3
"""A node behind a link of 1 Mbit/s reads a table of 7 MB. Meanwhile it gets a read and a DELETE for another table, which has two rows.
Both must succeed. --control leaves the large read out. RELEASE=DIR runs another built checkout."""
from rig import *
from rig.wide import WideCluster

TABLES = "CREATE TABLE notes (k VARCHAR PRIMARY KEY, v BIGINT); CREATE TABLE small (k BIGINT PRIMARY KEY, v BIGINT);"
c = WideCluster({"ams": 1, **{site: dict(nodes=1, streams=[]) for site in ("nyc", "tyo", "los")}}, NUMBERS + TABLES, heap="1g")
c.home = os.environ.get("RELEASE", HOME)
c.token = os.environ["BRAID_TOKEN"] = c.braid("token", "--role", "admin").stdout.strip()
c.form()
need("tyo-1" not in c.must("trios").get("table_trio", []), "the reader is in the table trio")
c.must("sql", "INSERT INTO small VALUES (1, 1), (2, 2)")
for _ in range(8):
    c.must("tables/notes/rows", json.dumps([{"k": os.urandom(40).hex(), "v": n} for n in range(10_000)]))
time.sleep(12)
c.wan("cap", ["tyo-1"], c.others(["tyo-1"]), 1, 100)
statuses = {}


def ask(name, path, body=None):
    began = now()
    statuses[name], reply = c.call("tyo-1", "/v1/" + path, body, 120)
    say(name, "gets", statuses[name], "after", now() - began, "ms:", str(reply)[:120])


if not CONTROL:
    spawn(ask, "the large read", "tables/notes/rows")
time.sleep(1)
for thread in [spawn(ask, "the read", "tables/small/rows"), spawn(ask, "the DELETE", "sql", "DELETE FROM small WHERE k = 1")]:
    thread.join()
conclude((statuses["the read"], statuses["the DELETE"]) != (200, 200) and f"the small table's requests got {statuses}")
