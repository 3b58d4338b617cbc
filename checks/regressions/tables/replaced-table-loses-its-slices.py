#!/usr/bin/env python3
"""A query whose LATEST table the placer has split over several nodes is replaced with a text that differs in one constant.
The new version starts in one slice, doesn't fit, and is not split, so the query gives no more windows.

--control fills a table that fits in one slice. --protected makes the query protected, so that the placer may split the new version.
--ordered asks for the slices with `query slice`. WAIT is how many seconds the new version gets."""
import itertools, os, sys, time
from rig import *

ROWS, WAIT = 240_000 if CONTROL else 640_000, int(os.environ.get("WAIT", 120))


def text(v):
    return f"""CREATE OR REPLACE QUERY q AS WITH r AS (SELECT ts, region, k, t FROM s)
SELECT p.k, COUNT(*) + {v} AS n, MAX(r.t) AS t
FROM p JOIN LATEST(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(region, k)) r ON p.k = r.k AND p.region = r.region GROUP BY p.k;"""


def slices():
    page = c.api("queries/q/explain")[1]
    return [(r["node"], f"{r['slice'] + 1}/{r['slices']}", (r.get("state_bytes") or 0) >> 20) for r in page["stages"][2]["replicas"]]


def calm():
    page = c.api("status")[1]
    return not page["moves"] and page["queries"][0]["state"] == "live"


c = Cluster({"ams": dict(nodes=6, streams=["s", "p"])}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, t VARCHAR);"
            "CREATE STREAM p (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL);", ["m"], patience=5).form()
need(c.api("queries", text(0))[0] == 200, "not created")
if "--protected" in sys.argv:
    need(c.api("priorities/q", {"priority": "protected"}, "PUT")[0] == 200, "no priority")
if "--ordered" in sys.argv:
    need(c.api("slices/q", {"stage": 2, "slices": 3}, "PUT")[0] == 200, "no order")
console, trio, keys, allowed = Console(c, "ams-1", "q"), c.names("ams")[:3], itertools.count(), []
Probe(c, trio, "p", lambda: [{"k": 1}], stream="p")
Probe(c, trio, "s", lambda: [{"k": next(keys), "t": os.urandom(100).hex()} for _ in range(allowed.pop() if allowed else 0)], stream="s", period=0.1)
for _ in range(ROWS // 40_000):  # Slowly enough for the placer to split the stage as it grows.
    allowed += [4000] * 10
    need(eventually(lambda: not allowed) and eventually(calm, 120), f"the table could not be filled: {c.problems()}")
need(console.flows() and eventually(calm) and console.flows(), "the query doesn't run")
time.sleep(10)
before = slices()
say("before (node, slice, MiB):", before, "late of the last 10 windows:", sum(w["late"] for w in console.windows[-10:]), c.problems())
need((CONTROL or not any(s == "1/1" for _, s, _ in before)) and console.flows(5), "the stage was not split, or is behind")

status, reply = c.api("queries", text(1))
need(status == 200, f"not replaced: {reply}")
first, began = reply["queries"][0]["first_window"], time.time()
eventually(lambda: console.last() >= first, WAIT)
say("after:", slices(), console.status, console.end)
c.command("status")
if console.last() < first:
    verdict(1, f"the replacement was accepted, and {WAIT} s later the new version has given no window: {console.status}")
verdict(0, f"the new version's first window came after {time.time() - began:.0f} s")
