#!/usr/bin/env python3
"""A sender pipelines the batches of 80 sources on one connection, on time and without a gap. Now and then it puts a one-off with an
Idempotency-Key on that connection too. 160 other sources use two other connections. Nothing fails, so no row may be late.
The control sends the same one-offs on a connection of their own."""
from rig.layout import *

c = Cluster({"a": 3}, TOTALS, jit=True).form()
console = Console(c, "a-1", "q")
HEAD = f"POST /v1/streams/s/batches HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {c.token}\r\n"


class Sender:
    def __init__(self, node, sources):
        self.link, self.sources, self.lock = socket.create_connection(("127.0.0.1", c.ports[node])), sources, threading.Lock()
        self.asked, self.answers, self.slowest = collections.deque(), [], 0
        spawn(self.read)
        spawn(self.cover_time)

    def send(self, batches, more=""):
        with self.lock:
            self.asked.extend(batches)
            self.link.sendall("".join(f"{HEAD}{more}Content-Length: {len(body)}\r\n\r\n{body}" for body in map(json.dumps, batches)).encode())

    def cover_time(self):
        until = now()
        while self.sources:
            time.sleep(0.25)
            begin, until = until, now()
            self.send([{"source": source, "from": begin, "until": until, "rows": [{"ts": begin, "v": 1}]} for source in self.sources])
            self.slowest = max(self.slowest, now() - begin)

    def read(self):
        stream = self.link.makefile("rb")
        while line := stream.readline():
            length = int(http.client.parse_headers(stream)["Content-Length"])
            self.answers.append((self.asked.popleft(), int(line.split()[1]), json.loads(stream.read(length))))


senders = [Sender(node, [f"{node}-p{k}" for k in range(80)]) for node in c.nodes]
others = [Probe(c, ["a-1"], f"other-{k}", one_row, "s", period=0.05) for k in range(3)]
way = Sender("a-1", []) if CONTROL else senders[0]
time.sleep(15)
need(console.flows(), "no windows")
first = this_window()
for sender in senders:
    sender.slowest = 0
for k in range(5):
    time.sleep(4 - time.time() % 1 + 0.4)
    way.send([{"source": "note", "rows": [{"v": 0}]}], f"Idempotency-Key: key-{k}\r\n")
time.sleep(6)
need(max(sender.slowest for sender in senders) < 450, "the script itself was slow")
lost = [batch for batch, status, reply in list(senders[0].answers)
        if status == 200 and "from" in batch and batch["from"] // 1000 >= first and batch["from"] // 1000 in reply["late_windows"]]
say([(status, reply) for batch, status, reply in way.answers if batch["source"] == "note"])
for line in c.logged("gave up")[:3]:
    say(line)
conclude(lost and f"{len(lost)} rows of {len({b['source'] for b in lost})} punctual sources are late, in {len({b['from'] // 1000 for b in lost})} windows")
