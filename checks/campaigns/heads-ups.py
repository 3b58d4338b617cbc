#!/usr/bin/env python3
"""Bad heads-ups must be refused, and no sequence of good ones may hold a window for over 5 s more than `grace`. It prints what each kind of silent source costs."""
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE STREAM other (ts TIMESTAMP NOT NULL, v BIGINT);\nCREATE QUERY q AS SELECT COUNT(*) AS n FROM m;"
PENDING, SLACK_MS, wrong = "/v1/streams/m/pending", 1200, []
good = lambda source="p", ahead=0, **more: {"source": source, "until": this_window() * 1000 + ahead, "failover_ms": 5000, **more}


def refusals(c):
    token = lambda *words: c.braid("token", "--role", *words).stdout.strip()
    bodies = [good(failover_ms=bad) for bad in (5001, -1, 2**32 + 1, 2**64, "500", 1.5, None, True, [])] + [good(until=bad) for bad in ("1", -1, 1.5, None, 2**63 - 1, 2**64 + 5)]
    bodies += [good(source=bad) for bad in ("", 7, None, "x" * 3000, "x" * 5000)] + [good(ahead=60_000), good(site="nowhere"), good(rows=[{"v": 1}]), {}]
    bodies += [{k: v for k, v in good().items() if k != lacking} for lacking in good()] + ["", "[]", "{", json.dumps(good()) * 2, b"\xff\xfe"]
    cases = [(PENDING, body, None) for body in bodies] + [("/v1/streams/none/pending", good(), None), (PENDING + "?x=1", good(), None), (PENDING, None, None)]
    cases += [(PENDING, good(), t) for t in ("nonsense", token("read"), token("analyst"), token("ingest", "--stream", "other"), token("read", "--tenant", "c1"))]
    for path, body, t in cases:
        status, reply = c.call(random.choice(c.nodes), path, body, token=t)
        if not 400 <= status < 500 or "error" not in reply: wrong.append(f"{path} {str(body)[:90]} got {status} {reply}")
    need(c.call(c.nodes[0], PENDING, good())[0] == 204, "a good heads-up was refused")
    say(len(cases), "bad heads-ups were sent;", wrong)


def cost(c, console, name, declared, then, most_ms, last=False):
    """A source is on time for some seconds. Then it sends only what `then` does, five times a second."""
    until = now()
    def send(end, **more):
        nonlocal until
        batch, until = {"source": name, "from": until, "until": end, "rows": [], **more}, end
        c.post(c.nodes[0], batch, "m", headers={} if declared is None else {"Braid-Failover-Ms": str(declared)})
    for _ in range(24 * (name != "stranger")): time.sleep((250 - now() % 250) / 1000); send(now() // 250 * 250)
    if last: send(until + 1, last=True)
    first, began = until // 1000, time.time()
    while console.last() < first + 3 and time.time() < began + 45:
        then(name, lambda step: send(until + step)); time.sleep(.2)
    console.flows()
    worst = max(e["got"] - 1000 * (e["window"] + 1) for e in console.windows if e["window"] >= first)
    say(f"{name}: the worst delay is {worst} ms")
    if most_ms and worst > most_ms + SLACK_MS: wrong.append(f"{name} held a window for {worst} ms")


def scenario(c):
    for i in range(5): c.probe("a", 1, "m", lambda: {"v": 1})
    console = Console(c, c.nodes[0], "q")
    refusals(c)
    tell = lambda nodes, **more: lambda name, _: [c.call(node, PENDING, good(name, **more)) for node in nodes]
    rising = iter(range(2000, 10**6, 100))
    for name, declared, then, most_ms, *last in [
            ("dead", 0, lambda *_: 0, 500), ("dead-of-0.6", 500, lambda *_: 0, 1000), ("dead-undeclared", None, lambda *_: 0, 10_000),
            ("asks-500", 0, tell(c.nodes, failover_ms=500), 1000), ("asks-for-ever", 0, tell(c.nodes), 5000), ("asks-ahead", 0, tell(c.nodes[1:2], ahead=9000), 5000),
            ("asks-ever-more", 0, lambda name, _: tell(c.nodes, failover_ms=min(5000, next(rising)))(name, _), 5000),
            ("declares-and-asks", 5000, tell(c.nodes), 5500), ("undeclared-and-asks", None, tell(c.nodes), 10_000),
            ("refused", 0, tell(c.nodes, failover_ms=5001), 500), ("stranger", 0, tell(c.nodes), 0.1), ("has-ended", 0, tell(c.nodes), 0.1, True),
            ("creeps", 0, lambda name, send: send(1), None), ("creeps-and-asks", 0, lambda name, send: (send(1), tell(c.nodes)(name, send)), 8500)]:
        cost(c, console, name, declared, then, most_ms, *last)
    conclude(wrong)


Cluster({"a": 3}, SQL).run(scenario)
