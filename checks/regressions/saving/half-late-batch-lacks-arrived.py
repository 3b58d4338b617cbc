#!/usr/bin/env python3
"""Batches reach from a sealed window into the open one, while the sealed one is exported with sealed=true. Each line that has
late windows must say when they `arrived`. Nothing fails. --control: the batches lie wholly in the sealed window."""
from rig import *

own_network()


def scenario(c):
    need(c.watch("ams-1", "q").flows(), "no windows flow")
    end, lines = time.time() + 20, []

    def read(node):
        while time.time() < end:
            window = this_window() - 2
            status, text = c.call(node, f"/v1/streams/s/batches?from={window - 2}&to={window}&sealed=true")
            lines.extend(line for line in map(json.loads, text.splitlines() if status == 200 else []) if line.get("late_windows"))
            time.sleep(.02)

    readers = [spawn(read, node) for node in 2 * ["ams-2", "ams-3"]]
    while (left := end - time.time()) > 0:
        time.sleep(2.5 - time.time() % 1)
        begin = (this_window() - 2) * 1000
        until = begin + 250 if CONTROL else now()
        c.send(["ams-1"], {"source": f"p{left:.0f}", "from": begin, "until": until, "last": True, "rows": [{"ts": begin, "v": 1, "t": ""}]})
    for reader in readers:
        reader.join()
    need(lines, "no export had a late batch")
    lacking = [line for line in lines if "arrived" not in line]
    conclude(lacking and f"{len(lacking)} of {len(lines)} late lines lack `arrived`, such as {lacking[0]}")


c = Cluster({"ams": 3}, TOTALS)
c.run(scenario)
