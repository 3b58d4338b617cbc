#!/usr/bin/env python3
"""A trio speaks TLS to 600 probes, each with one connection, and one batch a second. One node is killed. Its probes go to the next node at once, well within
the 500 ms that they declare, so none may be late. --control: they have an idle connection to that node already, and need no handshake. It needs three cores."""
import asyncio, gc, resource, ssl
from rig import *
from rig.tls import *

PROBES, KEY, CORES = int(os.environ.get("PROBES", 600)), os.environ.get("KEY", "rsa:4096"), sorted(os.sched_getaffinity(0))
need(len(CORES) >= 3, "too few cores")
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
c = SecureCluster({"ams": 3}, TOTALS, heap="768m", jit=True)
c.renew(key=KEY)
os.sched_setaffinity(0, CORES[:2])
c.form()
os.sched_setaffinity(0, CORES[2:])
console = Console(c, "ams-3", "q")
receipts, moves, stalls, state = [], [], [], {"end": 1 << 60, "up": 0}
gc.disable()


class Connection:
    """TLS by hand, to note when the node has the hello, and when it first answers."""

    async def open(self, node, times):
        self.plain, self.got, self.due, self.loop = socket.create_connection(("127.0.0.1", c.ports[node])), ssl.MemoryBIO(), ssl.MemoryBIO(), asyncio.get_running_loop()
        self.plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.plain.setblocking(False)
        self.tls = c.trust.wrap_bio(self.got, self.due, server_hostname="127.0.0.1")
        await self.drive(self.tls.do_handshake, times)
        return self

    async def drive(self, step, times):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                if self.due.pending: self.plain.sendall(self.due.read())
                times.setdefault("hello", now())
                if not (data := await self.loop.sock_recv(self.plain, 8192)): raise OSError()
                times.setdefault("answer", now())
                self.got.write(data)

    async def post(self, batch):
        body, reply = json.dumps(batch), b""
        self.tls.write(f"POST /v1/streams/s/batches HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {c.token}\r\nBraid-Failover-Ms: 500\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        while not reply.rstrip().endswith(b"}"): reply += await self.drive(lambda: self.tls.read(4096), {})
        return int(reply[9:12]), json.loads(reply.split(b"\r\n\r\n")[1])


async def probe(n):
    first, second = c.nodes[n % 3], c.nodes[1 + n // 3 % 2]
    await asyncio.sleep(n * 15 / PROBES)
    connection, spare = await Connection().open(first, {}), None
    if CONTROL and n % 3 == 0:
        await (spare := await Connection().open(second, {})).post({"source": f"spare-{n}", "from": now() - 1, "until": now(), "last": True, "rows": []})
    until, offset = this_window() * 1000, random.random() * .2
    state["up"] += 1
    while until < state["end"]:
        await asyncio.sleep(until / 1000 + 1 + offset - time.time())
        batch, until = {"source": f"probe-{n}", "from": until, "until": until + 1000, "rows": [{"ts": until + 500, "v": 1}]}, until + 1000
        while True:
            try:
                status, reply = await connection.post(batch)
                if status == 200: break
                await asyncio.sleep(.1)
            except OSError:
                moves.append(move := {"n": n, "due": until, **({"hello": now(), "answer": now()} if spare else {})})
                connection = spare or await Connection().open(second, move)
        receipts.append((n, batch["from"] // 1000, reply["late_windows"]))


async def probes():
    jobs = asyncio.gather(*map(probe, range(PROBES)))
    while not jobs.done():
        before = now(); await asyncio.sleep(.01)
        stalls.append((before, now() - before))
    await jobs


thread = spawn(asyncio.run, probes())
need(eventually(lambda: state["up"] == PROBES, 90), "the probes did not connect")
time.sleep(14)
killed = this_window() + 1
need(not any(late for _, w, late in receipts if w >= killed - 7), "probes were late before the fault")
time.sleep(killed + .6 - time.time())
c.kill("ams-1")
state["end"] = (killed + 8) * 1000
thread.join(30)
need(eventually(lambda: console.last() >= killed + 6, 20), "no windows came")
stood = max(ms for at, ms in stalls if at > killed * 1000)
late = {n for n, w, windows in receipts if windows and w >= killed}
say(len(moves), "probes moved. The last sent its hello", max(m["hello"] - m["due"] for m in moves), "ms after its batch's end, and a node took up to",
    max(m["answer"] - m["hello"] for m in moves), "ms to answer one. The script stood still for", stood, "ms at most.", len(late), "are late.")
shown = [(e["window"] - killed, e["rows"][0]["n"], e["missing_sources"]) for e in console.windows if killed - 2 <= e["window"] <= killed + 6]
say("second, rows and missing sources:", shown)
wronged = [m for m in moves if m["n"] in late and m["hello"] - m["due"] < 500 and m["answer"] - stood - m["due"] > 1000]
need(wronged or not late, "the script itself was too slow")
conclude(wronged and f"{len(wronged)} probes reached a second node in time, waited out their lease for its handshake, and are late. A window has {min(n for _, n, _ in shown)} of {PROBES} rows")
