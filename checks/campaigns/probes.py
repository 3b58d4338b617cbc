#!/usr/bin/env python3
"""One site, with probes of several kinds that come and go, and one fault at a time. Needs root.
    probes.py EPISODES [TRIOS]      SEED and FAULTS may be set; exits 1 if the record breaks a promise"""
import asyncio, collections, itertools
from rig import *

record, deaths, faults, stalls, broken = [], [], [], [], collections.defaultdict(list)
bad = lambda promise, *what: broken[promise].append(what)
STYLES = os.environ.get("STYLES", "hedge hedgeturn pipe pipeturn plain plainpiece slowhedge").split()


class Probe:
    """hedge: one batch at a time, offered to another node every 300 ms. pipe: the same, with many batches in flight.
    plain: one node at a time, with a timeout, and no declared time. turn: takes the nodes in turn. piece: sends a backlog in pieces."""

    def __init__(self, c, name, style):
        self.c, self.name, self.style, self.idle = c, name, style, collections.defaultdict(list)
        self.nodes, self.turn, self.timeout = random.sample(c.nodes, len(c.nodes)), 0, random.choice([.5, 1, 3, 4.5])
        self.period, self.open_from = random.choice([.1, .25, .25, .5]), None
        self.follows = random.random() < .5

    async def post(self, node, batch, tries):
        note = [node, now()]; tries.append(note); writer = None
        try:
            reader, writer = self.idle[node].pop() if self.idle[node] else await asyncio.open_connection("127.0.0.1", self.c.ports[node])
            body = json.dumps(batch); declared = "" if "plain" in self.style else f"Braid-Failover-Ms: {3000 if 'slow' in self.style else 500}\r\n"
            writer.write(f"POST /v1/streams/measurements/batches HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {self.c.token}\r\n{declared}Content-Length: {len(body)}\r\n\r\n{body}".encode())
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            reply = json.loads(await reader.readexactly(int(head.split(b"content-length:")[1].split()[0])))
            self.idle[node].append((reader, writer)); writer = None; note += [int(head[9:12]), now()]
            return (node, note[2], reply) if note[2] not in (429, 503) else None
        except (OSError, asyncio.IncompleteReadError): note += [0, now()]; self.idle[node].clear()
        finally:
            if writer: writer.transport.abort()

    async def send(self, batch):
        tries, pending, plain, turn = [], set(), "plain" in self.style, self.turn
        while True:
            task = asyncio.create_task(asyncio.wait_for(self.post(self.nodes[turn % len(self.nodes)], batch, tries), self.timeout if plain else 5)); pending.add(task)
            end = time.time() + (9 if plain else 2.5 if "slow" in self.style else .3)
            while not task.done() and time.time() < end:
                done, pending = await asyncio.wait(pending, timeout=end - time.time(), return_when="FIRST_COMPLETED")
                for answer in [t.result() for t in done if not t.exception()]:
                    if not answer: continue
                    for t in pending: t.add_done_callback(lambda t: t.cancelled() or t.exception())
                    node, status, reply = answer; self.turn = (self.nodes.index(node) if node in self.nodes else 0) + ("turn" in self.style)
                    if "ingest" in reply and (self.follows or not plain): self.nodes = [n for n in self.c.nodes if any(a.endswith(f":{self.c.ports[n]}") for a in reply["ingest"])]
                    record.append(dict(batch=batch, status=status, reply=reply, tries=tries, open_from=self.open_from, timeout=self.timeout)); return reply
            turn += 1; await asyncio.sleep(.05 if task.done() else 0)

    async def run(self, seconds, until=None):
        at = now(); self.open_from = None
        until = self.until = at
        self.open_from = (await self.send({"source": self.name, "from": at - 1, "until": at, "rows": []})).get("open_from")
        end, tasks, dies = time.time() + seconds, [], random.random() < .3
        while True:
            if "piece" not in self.style or now() < until + 1000 * self.period: await asyncio.sleep(max(.001, until / 1000 + self.period - time.time()))
            begin, until = until, max(until + 1, min(now(), until + int(1000 * self.period) + 5) if "piece" in self.style else now())
            batch = {"source": self.name, "from": begin, "until": until, "rows": [{"ts": t, "k": 1, "x": t % 997} for t in {begin, until - 1, random.randrange(begin, until)}]}
            over = time.time() > end
            if over and not dies: batch["last"] = True
            if "pipe" in self.style: tasks = [t for t in tasks if not t.done()] + [asyncio.create_task(self.send(batch))]
            else: await self.send(batch)
            if over: break
        await asyncio.gather(*tasks)
        if dies: deaths.append((until // 1000, self.name, self.open_from))
        return dies


async def load(c):
    names = itertools.count()
    async def slot(style, steady):
        while True:
            probe = Probe(c, f"{style}-{next(names)}", style)
            while not await probe.run(10**6 if steady else random.uniform(1, 25)) and random.random() < .6: await asyncio.sleep(random.choice([.01, .3, 2, 5]))
            for pool in probe.idle.values():
                for _, writer in pool: writer.close()
    tasks = [asyncio.create_task(slot(style, k < 3)) for style in STYLES for k in range(35 // len(STYLES))]
    while True:
        t = now(); await asyncio.sleep(.02)
        if now() - t > 120: stalls.append((t, now() - t))


def check(c, state):
    done, last = list(record), min(w[-1]["window"] for w in c.seen.values()) - 6
    near = lambda t: [(f[1:], t - f[0]) for f in faults if f[0] < t + 2000][-1:]
    rows = collections.defaultdict(collections.Counter)
    for i, r in enumerate(done):
        b = r["batch"]
        if r["status"] != 200:
            if i >= state["receipts"]: bad("S12", r, near(b["until"]))
            continue
        for row in b["rows"]:
            if row["ts"] // 1000 not in r["reply"]["late_windows"]: rows[row["ts"] // 1000][b["source"]] += row["x"]
        if i >= state["receipts"] and r["open_from"] and any(w * 1000 >= r["open_from"] for w in r["reply"]["late_windows"]):
            bad("S13", b["source"], b["until"], r["timeout"], r["reply"], [(t[0], t[1] - b["until"], *t[2:3], *[x - b["until"] for x in t[3:]]) for t in r["tries"]][:6], near(b["until"]), [s for s in stalls if abs(s[0] - b["until"]) < 3000])
    for r in random.sample(done[state["receipts"]:], min(30, len(done) - state["receipts"])):
        status, again = c.call(random.choice(c.nodes), "/v1/streams/measurements/batches", {**r["batch"], "rows": r["batch"]["rows"][::-1]}) if r["batch"]["source"] not in {d[1] for d in deaths} and not r["batch"]["source"].startswith(("hedge", "pipe", "slow")) else (503, 0)
        if status != 503 and (status != r["status"] or any(again.get(k) != r["reply"].get(k) for k in ("saved", "late_windows"))): bad("S3", r, again)
    for (node, _), windows in c.seen.items():
        for a, w in zip(windows, windows[1:]):
            n = w["window"]
            if not state["window"] < n <= last: continue
            if n != a["window"] + 1: bad("B5", node, n)
            got = {r["source"]: r["x"] for r in w["rows"]}
            if got != dict(rows[n]): bad("B1", node, n, set(got.items()) ^ set(rows[n].items()))
            dead = [d for d in deaths if d[0] == n]
            if node == c.nodes[0] and not len([d for d in dead if d[2] and d[2] <= n * 1000]) <= w["missing_sources"] <= len(dead) + len([d for d in deaths if d[2] and d[0] < n == d[2] // 1000]): bad("R9", n, w["missing_sources"], dead, near(n * 1000))
    status, text = c.call(random.choice(c.nodes), f"/v1/streams/measurements/batches?from={max(state['window'], last - 100)}&to={last}")
    if status == 200:
        lines = [json.loads(l) for l in text.splitlines()]; saved = {(b["source"], b["from"]): b for b in lines}
        if len(saved) != len(lines): bad("S14", "twice")
        for r in done:
            b = r["batch"]
            if r["status"] == 200 and max(state["window"], last - 100) * 1000 <= b["from"] < last * 1000 and saved.get((b["source"], b["from"]), {}).get("late_windows") != r["reply"]["late_windows"]: bad("S14", r, saved.get((b["source"], b["from"])))
    state.update(receipts=len(done), window=last)
    for promise, cases in broken.items():
        firsts = list({case[0] if promise == "S13" else i: case for i, case in reversed(list(enumerate(cases)))}.values())[::-1]
        for case in firsts[:4]: say("BROKEN", promise, len(firsts), case)
        broken[promise] = []


def scenario(c):
    seed = int(os.environ.get("SEED", random.randrange(10**6))); dice = random.Random(seed); say("seed", seed, WORK)
    spawn(lambda: asyncio.run(load(c)))
    for node in c.nodes[:3]: c.watch(node, "q")
    time.sleep(4); state = {"receipts": len(record), "window": now() // 1000}
    for _ in range(int(sys.argv[1])):
        kind = dice.choice(os.environ.get("FAULTS", "kill wipe pause pause unplug unplug peers http allpause allunplug allhttp flap stutter").split())
        node, seconds = dice.choice(c.nodes), dice.choice([.5, .8, 1.5, 3, 6, 13]); victims = c.nodes if kind[:3] == "all" else [node]
        began = now(); faults.append((began, kind, node, seconds))
        if kind in ("kill", "wipe"):
            c.kill(node)
            if kind == "wipe": shutil.rmtree(node + "/data")
            time.sleep(min(seconds, 3) if seconds < 13 else 13); c.start(node)
        elif kind == "clock":
            offset = dice.choice([-86400, -30, -3, -1, 1, 3, 30, 86400]); faults[-1] += (offset,); c.clock(node, offset); time.sleep(seconds + 1); c.clock(node, 0)
        else:
            for _ in range(5 if kind in ("flap", "stutter") else 1):
                if kind in ("flap", "stutter"): seconds = dice.uniform(.45, 1.2)
                if "pause" in kind or kind == "stutter":
                    for n in victims: c.pause(n)
                    time.sleep(seconds)
                    for n in victims: c.resume(n)
                else: c.unplug(victims, kind != "peers", "http" not in kind); time.sleep(seconds); c.heal()
                time.sleep(dice.uniform(.1, 1))
        if not c.ready(*c.nodes, seconds=60) or not c.flowing(40): bad("B6", kind); c.command("why-stale")
        time.sleep(dice.uniform(2, 5)); best = {}
        for windows in c.seen.values():
            for w in list(windows):
                if w["window"] >= began // 1000 - 1: best[w["window"]] = min(best.get(w["window"], 1e9), w["got"] - 1000 * w["window"] - 1000)
        say("==", faults[-1], "worst", max(best.values(), default=0)); check(c, state)
        if os.path.exists("stop"): break
    json.dump(record, open("record.json", "w"))
    verdict(1 if broken else 0, str(list(broken)))


if __name__ == "__main__":
    own_network()
    trios = int(sys.argv[2]) if sys.argv[2:] else 1
    cluster = Cluster({"ams": {"nodes": 3 * trios, "ingest": [[f"ams-{3 * t + k}" for k in (1, 2, 3)] for t in range(trios)]}}, NUMBERS + "CREATE QUERY q AS SELECT source, SUM(x) AS x FROM measurements GROUP BY source;")
    cluster.by_group = True
    for node in cluster.nodes if "clock" in os.environ.get("FAULTS", "") else (): cluster.clock(node, 0)
    cluster.run(scenario)
