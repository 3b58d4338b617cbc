#!/usr/bin/env python3
"""Agents send over links of 128 kbit/s, about 80% full, which stand still once for 6 s.
See agent-stays-behind-on-narrow-link.md. --control has no stall. With RELEASE_0_3, that release's agents run beside them.
ADDRESSES=1 gives each agent one address, not three."""
import queue
from rig import *

BYTES_PER_SECOND, DELAY, ROW_BYTES = int(os.environ.get("KBIT", 128)) * 125, 0.05, int(os.environ.get("ROW_BYTES", 460))
c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, t VARCHAR); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;", jit=True, patience=10).form()


class Uplink:
    """Its connections take turns, 2,800 bytes at a time. Replies are not limited."""

    def __init__(self, targets):
        self.urls, self.free, self.lock, self.requests = [], 0, threading.Lock(), 0
        for target in targets:
            server = socket.create_server(("127.0.0.1", port()), backlog=100)
            self.urls.append("http://127.0.0.1:%d" % server.getsockname()[1])
            in_background(lambda server=server, target=target: self.accept(server, target), 0)

    def accept(self, server, target):
        near, far, flying = server.accept()[0], socket.create_connection(("127.0.0.1", target)), queue.Queue()
        for each in near, far:
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for step, ends in (self.send, (near, flying)), (self.arrive, (flying, far)), (self.reply, (far, near)):
            threading.Thread(target=step, args=ends, daemon=True).start()

    def send(self, near, flying):
        with contextlib.suppress(OSError):
            while data := near.recv(2800):
                with self.lock:
                    self.requests += data.count(b"POST /")
                    sent = self.free = max(self.free, time.time()) + len(data) / BYTES_PER_SECOND
                flying.put((sent + DELAY, data))
                time.sleep(max(0, sent - time.time() - 0.02))
        flying.put((0, b""))

    def arrive(self, flying, far):
        with contextlib.suppress(OSError):
            for due, data in iter(flying.get, (0, b"")):
                time.sleep(max(0, due - time.time()))
                far.sendall(data)
            far.shutdown(socket.SHUT_RDWR)

    def reply(self, far, near):
        with contextlib.suppress(OSError):
            while data := far.recv(1 << 16):
                near.sendall(data)
            near.shutdown(socket.SHUT_RDWR)


def feed(agent):
    due = time.time() + 8
    while True:
        due += 0.05
        time.sleep(max(0, due - time.time()))
        with contextlib.suppress(BrokenPipeError):
            print(json.dumps({"t": os.urandom(ROW_BYTES // 2).hex()}), file=agent.stdin, flush=True)


programs = {f"new-{k}": BRAID for k in range(3)}
if "RELEASE_0_3" in os.environ:
    programs |= {f"old-{k}": os.environ["RELEASE_0_3"] + "/bin/braid" for k in range(3)}
links = {name: Uplink(list(c.ports.values())[:int(os.environ.get("ADDRESSES", 3))]) for name in programs}
for name, program in programs.items():
    agent = launch([program, "agent", "--format", "jsonl", "--stream", "s", "--columns", "ts TIMESTAMP, t VARCHAR", "--site", "ams", "--source", name,
                   "--to", ",".join(links[name].urls), "--spool", name], name + ".log", {"BRAID_JAVA_OPTS": TOOL}, stdin=subprocess.PIPE, text=True)
    threading.Thread(target=feed, args=(agent,), daemon=True).start()
for k in range(8):  # The site's other probes, on wide links.
    def probe(k=k, until=[int(time.time() * 1000)]):
        now = int(time.time() * 1000)
        if c.call("ams-2", "/v1/streams/s/batches", {"source": f"p{k}", "from": until[0], "until": now, "rows": []})[0] == 200:
            until[0] = now
    in_background(probe, 0.25)


def backlog():
    return {name: len(glob.glob(name + "/*/*.batch")) for name in programs}


time.sleep(22)
need(max(backlog().values()) < 4, f"the agents were behind before the stall: {backlog()}")
for link in links.values():
    link.free, link.requests = time.time() + (0 if CONTROL else 6), 0
for _ in range(5):
    time.sleep(15)
    say("batches waiting:", backlog())
for name in programs:
    say(name, links[name].requests, "requests for 300 batches;", text_of(name + ".log").splitlines()[-1])
behind = {name: count for name, count in backlog().items() if count > 7 and name.startswith("new")}
verdict(1 if behind else 0, f"agents that are still behind after 75 s, with their waiting batches: {behind}")
