#!/usr/bin/env python3
"""A trio's members share a link of 100 Mbit/s. A backlog of 12 MB is sent as one batch, and again a second after each 503. It must get
its receipt within a minute, and take no more than four times its size on a disk. --control: the link has no limit."""
from rig import *

own_network()


def logged_mb():
    return sum(os.path.getsize(f"{folder}/{name}") for folder, _, names in os.walk("ams-1/data/ingest") for name in names) >> 20


def scenario(c):
    if not CONTROL:
        for command in ("qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:1 htb rate 100mbit quantum 60000",
                        "filter add dev lo parent 1: protocol ip u32 match u32 0 0 flowid 1:1"):
            subprocess.run(["tc", *command.split()], check=True)
    time.sleep(12)
    until, before, began, answers = now() - 5000, logged_mb(), time.time(), []
    rows = [{"ts": until - 1 - k % 1000, "prefix": "10.0.0.0/8", "kind": "announce", "origin_as": 1, "as_path": random.randbytes(200).hex()}
            for k in range(28_000)]
    body = json.dumps({"source": "feed", "from": until - 1000, "until": until, "last": True, "rows": rows})
    while time.time() < began + 60 and 200 not in answers:
        status, reply = c.call("ams-1", "/v1/streams/route_changes/batches", body)
        need(status in (200, 429, 503), str(reply))
        answers.append(status)
        time.sleep(1)
    grown = logged_mb() - before
    verdict(int(200 not in answers or grown > 48), f"in {time.time() - began:.0f} s it got {answers}, last {reply}; the log grew by {grown} MB")


Cluster({"ams": 3}, LANTERNET, heap="768m", jit=True).run(scenario)
