#!/usr/bin/env python3
"""The table trio's members share a link of 100 Mbit/s, as three sites might. 12 MB of rows are inserted, and again a second after each
503. They must be in the table within 90 s. --control: the link has no limit."""
from rig import *

own_network()


def logged_mb():
    return sum(os.path.getsize(f"{folder}/{name}") for folder, _, names in os.walk("ams-1/data/ingest") for name in names) >> 20


def scenario(c):
    need(eventually(lambda: c.call("ams-1", "/v1/sql", "INSERT INTO notes VALUES (-1, '')")[0] == 200, 30), "no table")
    if not CONTROL:
        for command in ("qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:1 htb rate 100mbit quantum 60000",
                        "filter add dev lo parent 1: protocol ip u32 match u32 0 0 flowid 1:1"):
            subprocess.run(["tc", *command.split()], check=True)
    time.sleep(5)
    before, began, answers = logged_mb(), time.time(), []
    body = json.dumps([{"k": k, "note": random.randbytes(200).hex()} for k in range(28_000)])
    while time.time() < began + 90 and 200 not in answers:
        status, reply = c.call("ams-1", "/v1/tables/notes/rows", body, timeout=60)
        need(status in (200, 429, 503), str(reply))
        answers.append(status)
        time.sleep(1)
    verdict(int(200 not in answers), f"in {time.time() - began:.0f} s it got {answers}, last {reply}; the log grew by {logged_mb() - before} MB")


Cluster({"ams": 3}, LANTERNET + "CREATE TABLE notes (k BIGINT PRIMARY KEY, note VARCHAR);", heap="768m", jit=True).run(scenario)
