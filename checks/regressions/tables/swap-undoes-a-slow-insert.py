#!/usr/bin/env python3
"""Nothing fails. A node that is 150 ms from the table trio takes an INSERT, or a DELETE by key. About a second later, a near node takes a swap of the
row as it was before. If both get 200, the swap came first, so the table must show the other change.
With --control the INSERTs and DELETEs go to a near node."""
from rig import *
from rig.wide import WideCluster

c = WideCluster({"ams": 1, **{site: dict(nodes=1, streams=[]) for site in ("fra", "lon", "tyo")}},
                NUMBERS + "CREATE TABLE t (k BIGINT PRIMARY KEY, v VARCHAR);", places={**PLACES, "tyo": PLACES["fra"]}).form()
trio = c.must("trios")["table_trio"]
far = next(node for node in c.nodes if node not in trio)
c.wan("delay", [far], trio, 150, 5)
c.must("tables/t/rows", json.dumps([{"k": key, "v": "old"} for key in range(16)]))
for node in c.nodes:
    c.api("tables/t/swap", json.dumps([None, {"k": -1, "v": node}]), at=node)
time.sleep(8)
slow, swaps = {}, {}
swap = lambda key: swaps.update({key: c.call(trio[0], "/v1/tables/t/swap", json.dumps([{"k": key, "v": "old"}, {"k": key, "v": "swapped"}]))[0]})

for key in range(16):
    sql, meant = (f"INSERT INTO t VALUES ({key}, 'new')", "new") if key % 2 else (f"DELETE FROM t WHERE k = {key}", None)
    began = now()
    change = spawn(lambda: slow.update({key: (c.call(trio[1] if CONTROL else far, "/v1/sql", sql)[0], meant, now() - began)}))
    time.sleep(0.76 + key // 2 * 0.04)
    swap(key)
    change.join()
    say(sql, "got", slow[key][0], "after", slow[key][2], "ms, and the swap", swaps[key])
time.sleep(2)
table = {row["k"]: row["v"] for row in c.must("tables/t/rows")["rows"]}
need(any(outcome[0] == 200 for outcome in slow.values()), "no change was acknowledged")
lost = {key: table.get(key) for key in swaps if slow[key][0] == 200 and table.get(key) != slow[key][1]}
conclude(lost and f"{len(lost)} of {len(swaps)} acknowledged changes were undone by a swap that never saw them: {lost}")
