#!/usr/bin/env python3
"""A client pipelines 21 INSERTs to a node that is paused for 3 s, by HTTP and then by PostgreSQL's protocol. Meanwhile another node acknowledges
a newer row with the last one's key, which must stay. With --control the last INSERT is sent alone."""
import socket
from rig.pgport import *

server = Braid()
c = server.cluster


def by_http():
    connection = socket.create_connection(("127.0.0.1", c.ports["ams-1"]))
    head = f"POST /v1/sql HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {c.token}\r\n"
    return lambda text: connection.sendall(f"{head}Content-Length: {len(text)}\r\n\r\n{text}".encode())


def by_libpq():
    connection = server.connect()
    connection.pgconn.enter_pipeline_mode()

    def send(text):
        connection.pgconn.send_query_params(text.encode(), None)
        connection.pgconn.pipeline_sync()
    return send


wrong = []
for key, (name, connect) in enumerate({"HTTP": by_http, "libpq": by_libpq}.items(), 1):
    send = connect()
    c.pause("ams-1")
    for each in [*([] if CONTROL else range(50, 70)), key]:
        send(f"INSERT INTO owners VALUES ({each}, 'old')")
    time.sleep(3)
    need(c.call("ams-2", "/v1/sql", f"INSERT INTO owners VALUES ({key}, 'new')")[0] == 200, "the newer INSERT failed")
    c.resume("ams-1")
    time.sleep(8)
    if {"id": key, "customer": "new"} not in c.must("tables/owners/rows")["rows"]:
        wrong.append(name)
conclude(wrong and f"an acknowledged row was replaced by an INSERT that had reached its node 3 s earlier, by {' and by '.join(wrong)}")
