#!/usr/bin/env python3
"""A trio with shards keeps every row in its windows, exports and raw history through a pause, a lent seat, an old disk, a replacement and a full restart.

The machine needs 12 cores, or the nodes get no shards."""
import itertools
from rig import *

own_network()
PATH, ids = "/v1/streams/s/batches", itertools.count(1)


def trio():
    return c.api("trios")[1]["trios"][0]


def flood_until_sharded():
    with socket.create_connection(("127.0.0.1", c.ports["ams-1"])) as connection:
        for turn in range(4000):
            bodies = [json.dumps({"source": f"flood-{n}", "from": began, "until": began + 1, "last": True, "rows": []}) for n in range(turn % 3, 600, 3)]
            connection.sendall("".join(f"POST {PATH} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {c.token}\r\nContent-Length: {len(b)}\r\n\r\n{b}" for b in bodies).encode())
            time.sleep(.02)
            connection.recv(1 << 20)
            if turn % 50 == 0 and "next" in trio(): return
    unclear("the trio got no shards")


def settle(members):
    need(eventually(lambda: set(trio()["members"]) == members, 150), f"the seats did not go to {members}")
    need(eventually(lambda: c.braid("ok-to-stop", min(members)).returncode == 0, 120), "the trio did not settle")
    say("settled on", *members)


def rows_of(receipts):
    return {row["v"]: row["ts"] // 1000 for _, batch, _, _ in receipts for row in batch["rows"]}


c = Cluster({"ams": 4}, TOTALS.replace("VARCHAR);", "VARCHAR) WITH (retention = '1 d');"), heap="1200m")
c.java += " -XX:ActiveProcessorCount=4"
c.at["ams"] = c.nodes[:3]
c.form()
began = now()
for _ in range(12): c.probe("ams", stream="s", make_row=lambda: {"v": next(ids)})
c.pause("ams-2"); shutil.copytree("ams-2", "before-shards"); c.resume("ams-2")
flood_until_sharded()
time.sleep(30)
c.pause("ams-1"); time.sleep(3); c.resume("ams-1")
settle({"ams-1", "ams-2", "ams-3"})
c.kill("ams-3")
settle({"ams-1", "ams-2", "ams-4"})
c.start("ams-3")
settle({"ams-1", "ams-2", "ams-3"})
c.kill("ams-2"); shutil.rmtree("ams-2"); os.rename("before-shards", "ams-2"); c.form("ams-2")
settle({"ams-1", "ams-2", "ams-3"})
c.at["ams"] = c.nodes[1:3]
need(eventually(lambda: c.command("nodes", "replace", "ams-1", "--with", "ams-4").returncode == 0), "not replaced")
settle({"ams-2", "ams-3", "ams-4"})
need(c.braid("catalog", "backup").returncode == 0, "no backup")
c.kill(*c.nodes); c.form()
time.sleep(10)

last = this_window() - 4
time.sleep(2)
receipts, wrong = list(c.receipts), []
wrong += [f"{batch['source']} got {status} {reply}" for _, batch, status, reply in receipts if status != 200 or any(w > began // 1000 + 1 for w in reply["late_windows"])][:3]
first = began // 1000 + 2
saved = {v: window for v, window in rows_of(receipts).items() if first <= window <= last}
for window, event in c.windows("ams-2", "q", first, last).items():
    if sum(row["total"] or 0 for row in event["rows"]) != sum(v for v in saved if saved[v] == window): wrong.append(f"window {window} is {event}")
for node in c.nodes[1:]:
    lines = need(eventually(lambda: (reply := c.export(node, first, last))[0] == 200 and reply[1]), "no export at " + node)
    if sorted(row["v"] for line in lines for row in line["rows"] if first <= row["ts"] // 1000 <= last) != sorted(saved): wrong.append("the export of " + node)
    if not glob.glob(node + "/data/ingest/trio-ams/2/*"): wrong.append(node + " has no second log")
past = c.must("select", f"SELECT v FROM s WHERE epoch_ms(ts) / 1000 BETWEEN {first} AND {last} ORDER BY v")["rows"]
if [row["v"] for row in past] != sorted(saved): wrong.append(f"raw history has {len(past)} rows of {len(saved)}")
say(len(saved), "rows in", last - first + 1, "windows")
conclude(wrong)
