#!/usr/bin/env python3
"""A replacement adds a filter inside a LATEST that has no key. It must be refused, or keep the table's row. --control gives the table a key."""
from rig.asking import *

TEXT = f"""CREATE OR REPLACE QUERY setting AS WITH changes AS (SELECT ts, v, t FROM s %s)
SELECT v FROM LATEST(TABLE changes, DESCRIPTOR(ts), DESCRIPTOR({'t' * CONTROL}));"""
c = Cluster({"a": 3}, TOTALS + TEXT % "").form()


def shown():
    window = this_window() + 5
    return c.windows("a-1", "setting", window, window)[window]["rows"]


save(c, "a", [{"v": 7, "t": "limit"}])
need(shown() == [{"v": 7}], "the table lacks its row")
status, reply = c.api("queries", TEXT % "WHERE v > 0")
need(status in (200, 409), reply)
rows = shown()
verdict(int(rows != [{"v": 7}]), f"the replacement got {status}, and the table has {rows}")
