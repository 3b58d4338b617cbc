#!/usr/bin/python3
"""Four senders push numbered samples, a fifth of them old, and repeat each request until it gets 204. They repeat some after that too.
The agent is killed again and again, also while no receipt can come, and so is a node. Each sample must be saved once. --control has no fault."""
from rig.pushing import *

c = Cluster({"ams": 3}, TOTALS).form()
agent = Listening(c, "--stream", "s", "--columns", "ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR", "--field", "v=n")
first, dice, acknowledged, refusals, over = this_window() - 40, random.Random(int(os.environ.get("SEED", 1))), [], [], threading.Event()
own = {}


def send(sender):
    numbers, answered = iter(range(sender * 10**7, 10**9)), []
    while not over.is_set():
        its = [next(numbers) for _ in range(200)]
        own.update({n: now() - (n % 5 == 0) * (10_000 + n % 3 * 1000) for n in its})
        body = snappy(b"".join(series({"__name__": "m", "n": str(n)}, own[n], 1) for n in its))
        answered.append(body)
        for request in body, answered[len(answered) * 7 // 10]:
            while (status := agent.post(request)) != 204:
                refusals.extend([status] * (status not in (0, 503)))
                time.sleep(0.1)
        acknowledged.extend(its)


def progress():
    before = len(acknowledged)
    if not eventually(lambda: len(acknowledged) > before + 1000):
        unclear(f"nothing is acknowledged: {set(refusals)} {open(agent.process.log).read()[-400:]}")


senders = [threading.Thread(target=send, args=(sender,), daemon=True) for sender in range(4)]
[sender.start() for sender in senders]
for turn in range(0 if CONTROL else 6):
    progress()
    if turn == 1:
        kill(c.processes["ams-3"])
    frozen = [c.processes["ams-2"]] * (turn in (2, 4))
    [process.send_signal(signal.SIGSTOP) for process in frozen]
    time.sleep(dice.uniform(0.1, 0.9))
    kill(agent.process)
    [process.send_signal(signal.SIGCONT) for process in frozen]
    agent.start()
progress()
over.set()
[sender.join(60) for sender in senders]
need(not any(sender.is_alive() for sender in senders), "a request is never acknowledged")
time.sleep(2)
rows = exported(c, first, "s")
counts = collections.Counter(row["v"] for row in rows)
lost, doubled = set(acknowledged) - set(counts), [v for v, count in counts.items() if count > 1]
# If a restart takes over 5 s, the site is still holding an old sample's window, or one within 5 s of it, and the sample counts there.
shifts = [row["ts"] - own[row["v"]] for row in rows if row["v"] % 5 == 0 and not row["late"]]
moved = [shift for shift in shifts if not 0 <= shift <= 5000]
say(len(acknowledged), "rows,", sum(row["late"] for row in rows), "late,", len(shifts), "old ones in held windows, moved by up to", max(shifts, default=0), "ms")
conclude((lost or doubled or moved or refusals) and f"{len(lost)} rows are lost, {len(doubled)} doubled, and {len(moved)} old ones counted as live; refusals: {set(refusals)}")
