#!/usr/bin/env python3
"""One export on a slow link, of one large batch, stops every other export at its node that has a batch of a few thousand rows.
--control: the first client reads at full speed."""
import socket
from rig import *

def scenario(c):
    node, base = "ams-1", now() // 1000 - 200
    def post(stream, source, window, rows):
        batch = {"source": source, "from": window * 1000, "until": window * 1000 + 1000, "last": True, "rows": rows}
        need(eventually(lambda: c.call(node, f"/v1/streams/{stream}/batches", batch)[0] == 200, 40), "a batch was not saved")
    ping = lambda w, n: [{"ts": w * 1000 + i % 1000, "target": "192.0.2.7", "rtt_us": i} for i in range(n)]
    post("measurements", "large", base, ping(base, 245_000))
    post("route_changes", "small", base + 100, [{"ts": (base + 100) * 1000, "prefix": "10.0.0.0/24", "kind": "withdraw"}] * 20_000)
    other = f"/v1/streams/route_changes/batches?from={base + 100}&to={base + 100}"
    need(eventually(lambda: c.call(node, other)[0] == 200, 30), "no export at first")
    read = [0]
    def download():
        s = socket.socket(); s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768); s.connect(("127.0.0.1", c.ports[node]))
        s.sendall(f"GET /v1/streams/measurements/batches?from={base}&to={base} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.token}\r\n\r\n".encode())
        while part := s.recv(10_000):
            read[0] += len(part)
            if not CONTROL: time.sleep(len(part) / 100_000)
    spawn(download)
    need(eventually(lambda: read[0] > 200_000, 30), "the first export did not begin")
    began = time.time()
    status, text = c.call(node, other, timeout=70)
    took = time.time() - began
    say(f"the other stream's export: status {status}, {len(text)} bytes after {took:.1f} s; the first client has read {read[0]} bytes")
    verdict(1, "one slow export held up another") if status != 200 or took > 20 else verdict(0, "the second export came at once")

Cluster({"ams": 3}, LANTERNET).run(scenario)
