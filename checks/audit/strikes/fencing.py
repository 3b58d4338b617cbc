#!/usr/bin/env python3
"""One trio restarts members on every kind of disk beside a dead one, while batches overlap and one-offs are retried."""
import collections, itertools, os, random, time

from clients import Clients, grouped
from cluster import Cluster, check, eventually, now, say, spawn

SQL = """CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE STREAM x (ts TIMESTAMP NOT NULL, v BIGINT);
CREATE STREAM o (ts TIMESTAMP NOT NULL, id BIGINT);
CREATE QUERY totals AS SELECT source, COUNT(*) AS n, SUM(v) AS total FROM m GROUP BY source;
CREATE QUERY raced AS SELECT source, COUNT(*) AS n, SUM(v) AS total FROM x GROUP BY source;
CREATE QUERY once AS SELECT id, COUNT(*) AS n FROM o GROUP BY id;"""
FENCED, LIFTED = "go on without the third", "is lifted"


def race_overlaps():
    """Two or three overlapping batches go to different members at once: past, present or future, some with equal rows."""
    dice = random.Random(c.seed)
    for number in itertools.count():
        if clients.stopping.wait(0.02):
            return
        start, batches = now() + dice.choice([-4000, -1000, -300, 0, 0, 500]), []
        for _ in range(dice.choice([2, 2, 3])):
            begin = start + dice.randrange(400)
            until = start + 400 + dice.choice([1, 200, 1500])
            rows = [{"ts": dice.randrange(begin, until), "v": dice.randrange(10**9)} for _ in range(8)]
            batches.append({"source": f"r{number}", "from": begin, "until": until, "rows": rows, "last": True})
        if dice.random() < 0.25:
            batches[1] = {**batches[0], "rows": batches[0]["rows"][::-1]}
        for thread in [spawn(clients.send, "ams", "x", batch, number + turn) for turn, batch in enumerate(batches)]:
            thread.join()


def retry_one_offs(lane):
    """Each goes to all three members at once, and an earlier one goes again."""
    def post(number, turn):
        clients.send("ams", "o", {"source": "hand", "rows": [{"id": number}]}, turn, {"Idempotency-Key": f"k{number}"})
    recent = collections.deque(maxlen=10)
    for number in itertools.count(lane * 10**6):
        if clients.stopping.is_set():
            return
        recent.append((number, time.time()))
        again = random.choice([n for n, at in recent if time.time() - at < 60])
        for thread in [spawn(post, number, turn) for turn in range(3)] + [spawn(post, again, number)]:
            thread.join()


def whole(*nodes):
    def clear(node):
        warnings = c.warnings(node)
        return warnings is not None and not warnings & {"ingest-history-incomplete", "ingest-merging"}
    return c.ready(*nodes) and eventually(lambda: all(map(clear, nodes)))


def kill_and_fence(dead, mate):
    before = c.logged(mate, FENCED)
    say("kill", dead)
    c.kill(dead)
    check("the other two fence a dead member", eventually(lambda: c.logged(mate, FENCED) > before))


def restarts_beside_a_dead_member(dead, one, other):
    kill_and_fence(dead, one)
    for node, disk in zip(itertools.cycle([one, other]), c.dice.sample(["kept", "old", "empty"], 3)):
        c.restart(node, disk)
        clients.flowing(f"after a restart on a {disk} disk beside a dead member")
        check("its history returns", whole(node))
    c.restart(dead, c.dice.choice(["kept", "old", "empty"]))


def restart_as_the_fence_forms(dead, one, other):
    say("kill", dead)
    c.kill(dead)
    time.sleep(c.dice.uniform(9.9, 10.6))
    c.restart(one, c.dice.choice(["kept", "old", "empty"]))
    time.sleep(10)
    c.restart(dead)


def restart_as_the_fence_lifts(dead, one, other):
    kill_and_fence(dead, one)
    c.restart(dead)
    eventually(lambda: c.call(dead, "/ready")[0] == 503)
    time.sleep(c.dice.uniform(0, 0.5))
    c.restart(one, c.dice.choice(["kept", "old", "empty"]))


def fenced_member_wakes(frozen, one, other):
    before = c.logged(one, FENCED)
    say("pause", frozen)
    c.pause(frozen)
    check("the other two fence a frozen member", eventually(lambda: c.logged(one, FENCED) > before))
    c.restart(one, c.dice.choice(["old", "empty"]))
    eventually(lambda: c.call(one, "/ready")[0])
    c.resume(frozen)


def fencer_is_dead_when_the_third_returns(dead, one, other):
    kill_and_fence(dead, one)
    say("kill", one)
    c.kill(one)
    c.restart(dead)
    time.sleep(12)
    c.restart(one, c.dice.choice(["kept", "old", "empty"]))


def both_fencers_lose_power(dead, one, other):
    kill_and_fence(dead, one)
    time.sleep(1)
    c.kill(other)
    c.restart(one)
    c.restart(other)
    clients.flowing("after both fencers restart beside a dead member")
    c.restart(dead)


def quick_failures(*nodes):
    for _ in range(6):
        node = c.dice.choice(nodes)
        if c.dice.random() < 0.4:
            c.pause(node)
            time.sleep(c.dice.uniform(0.1, 3))
            c.resume(node)
        else:
            c.restart(node, c.dice.choice(["kept", "old", "empty"]))
        whole(*nodes)


STRIKES = [quick_failures, restarts_beside_a_dead_member, restart_as_the_fence_forms, restart_as_the_fence_lifts, fenced_member_wakes,
           fencer_is_dead_when_the_third_returns, both_fencers_lose_power]

with Cluster({"ams": ("europe", 3, ["m", "x", "o"])}, SQL) as c:
    clients = Clients(c)
    for node, query in itertools.product(c.nodes, ["totals", "raced", "once"]):
        clients.watch(node, query, clients.first)
    for index in range(6):
        clients.run(clients.probe, "ams", "m", index, lambda dice: [{"v": dice.randrange(10**9)} for _ in range(20)])
    clients.run(race_overlaps)
    for lane in range(2):
        clients.run(retry_one_offs, lane)
    time.sleep(10)
    steady = now() // 1000
    for node in c.nodes:
        c.keep_old_disk(node)
    for strike in c.dice.sample(STRIKES, int(os.environ.get("STRIKES", len(STRIKES)))):
        say("---", strike.__name__)
        strike(*c.dice.sample(c.nodes, 3))
        if not (clients.flowing("afterwards") and check("all are whole again", whole(*c.nodes))):
            break
        c.keep_old_disk(c.dice.choice(c.nodes))
    clients.stop()
    time.sleep(3)
    clients.judge_order()
    clients.judge_lateness(steady)
    for stream, query in (("m", "totals"), ("x", "raced")):
        rows = clients.rows(stream)
        clients.judge(query, lambda w: [[*k, len(g), sum(r["v"] for r in g)] for k, g in grouped(rows[w["window"]], "source")])
        clients.judge_export("ams", stream)
    winners = collections.Counter(s.batch["source"] for s in clients.batches("x"))
    raced = {s.batch["source"] for s in clients.sent if s.stream == "x"}
    check("at most one of the overlapping batches gets a receipt", max(winners.values()) == 1,
          [source for source, n in winners.items() if n > 1] or f"{len(raced)} races, {len(raced) - len(winners)} with no winner")
    posted = collections.Counter({s.batch["rows"][0]["id"] for s in clients.sent if s.stream == "o" and s.status == 200})
    check("no one-off is refused", all(s.status == 200 for s in clients.sent if s.stream == "o"))
    counted = collections.Counter(r["id"] for w in clients.seen["ams-1", "once"] for r in w["rows"] for _ in range(r["n"]))
    check("each one-off counts once", counted == posted, (counted - posted, posted - counted, len(posted)))
    for node in c.nodes:
        exported = collections.Counter(r["id"] for b in clients.export(node, "o", clients.first) for r in b["rows"])
        check(f"{node} exports each one-off once", exported == posted, (exported - posted, posted - exported))
