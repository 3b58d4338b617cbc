#!/usr/bin/env python3
"""The CPU that a node's loop takes for a small batch, from a sender that echoes each receipt's mark and from one that echoes none. Run it in a checkout."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../../checks")
from rig import *

SOURCES, ROUNDS = 60, 40


def loop_nanos(pid):
    return sum(int(open(task + "/schedstat").read().split()[0]) for task in glob.glob(f"/proc/{pid}/task/*") if open(task + "/comm").read() == "loop\n")


def micros_a_batch(c, connection, echoes):
    marks, before = [None] * SOURCES, loop_nanos(c.processes["ams-1"].pid)
    for _ in range(ROUNDS):
        requests = ""
        for n, mark in enumerate(marks):
            body = json.dumps({"source": f"p{n}", "from": now(), "until": now() + 1, "last": True, "rows": []})
            echo = f"Braid-Mark: {mark}\r\n" if echoes and mark else ""
            requests += f"POST /v1/streams/measurements/batches HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {c.token}\r\n{echo}Content-Length: {len(body)}\r\n\r\n{body}"
        connection.sendall(requests.encode())
        answers = ""
        while answers.count("}") < SOURCES: answers += connection.recv(1 << 20).decode()
        marks = [answer.split('"mark":"')[-1][:-1] for answer in answers.split("}")[:-1]]
        time.sleep(0.1)
    return round((loop_nanos(c.processes["ams-1"].pid) - before) / ROUNDS / SOURCES / 1000)


c = Cluster({"ams": 3}, NUMBERS, jit=True).form()
time.sleep(3)
with socket.create_connection(("127.0.0.1", c.ports["ams-1"])) as connection:
    for turn in range(6): say("µs with no echo, and with:", micros_a_batch(c, connection, False), micros_a_batch(c, connection, True))
verdict(0, "measured")
