#!/usr/bin/env python3
"""One node is cut off from its senders for 7 s. Some probes keep their connections to it, on which TCP backs off, and move each
batch to a second node after 800 ms, having declared 1,000. No row may be late. --control: no cut."""
import queue, socket
from rig import *

own_network()
PATH, DECLARED = "/v1/streams/measurements/batches", {"Braid-Failover-Ms": "1000"}


def pipelining_probe(c, source):
    connection, waiting = socket.create_connection(("127.0.0.1", c.ports["ams-2"])), queue.Queue()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def read():
        replies = connection.makefile("rb")
        while status := replies.readline():
            reply = json.loads(replies.read(int(http.client.parse_headers(replies)["Content-Length"])))
            batch, answered = waiting.get()
            if b" 200 " in status:
                c.receipts.append(("ams", batch, 200, reply))
                answered.set()

    def fail_over(batch, answered):
        if not answered.wait(.8):
            c.receipts.append(("ams", batch, *c.call("ams-3", PATH, batch, headers=DECLARED)))

    spawn(read)
    until = now() - 1
    while True:
        begin, until = until, now()
        batch = {"source": source, "from": begin, "until": until, "rows": [{"ts": begin, "target": "10.0.0.1", "rtt_us": 5}]}
        body, answered = json.dumps(batch), threading.Event()
        waiting.put((batch, answered))
        connection.sendall(f"POST {PATH} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.token}\r\nBraid-Failover-Ms: 1000\r\n"
                           f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
        spawn(fail_over, batch, answered)
        time.sleep(.25)


def connecting_probe(c, source, home):
    """Opens a connection for each batch, so it is back at its node as soon as the cut heals."""
    def deliver(batch):
        if c.call(home, PATH, batch, .8, headers=DECLARED)[0] != 200:
            c.call("ams-1" if home != "ams-1" else "ams-3", PATH, batch, headers=DECLARED)

    until = now() - 1
    while True:
        begin, until = until, now()
        spawn(deliver, {"source": source, "from": begin, "until": until, "rows": []})
        time.sleep(.25)


def scenario(c):
    for k in range(9):
        spawn(connecting_probe, c, f"connects-{k}", c.nodes[k % 3])
        time.sleep(.03)
    for k in range(2):
        spawn(pipelining_probe, c, f"keeps-{k}")
    time.sleep(14)
    began, port = now(), c.ports["ams-2"]
    if not CONTROL:
        c.nft("table ip cut { chain c { type filter hook input priority -400;\n" + f"tcp dport {port} drop\ntcp sport {port} drop\n" + "}\n}\n")
    time.sleep(7.5)
    c.heal()
    healed = now()
    time.sleep(12)
    receipts = [(batch, reply) for _, batch, status, reply in c.receipts if status == 200 and batch["from"] > began]
    need(len(receipts) > 100, "too few receipts")
    late = sorted({(batch["until"] - healed, batch["source"]) for batch, reply in receipts if reply["late_windows"]})
    os.system("grep -h 'gave up' ams-1.log | tail -3")
    verdict(int(bool(late)), f"{len(late)} batches were late; their ends, in ms after the cut healed: {[ms for ms, _ in late]}")


Cluster({"ams": 3}, LANTERNET).run(scenario)
