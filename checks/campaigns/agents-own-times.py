#!/usr/bin/env python3
"""The agent is piped rows that are fresh, old, untimed and from the future, while each node in turn is killed, and is itself restarted on its spool.
Old rows must keep their times and count in no later window, fresh ones must count, future ones must be refused, and none may be saved twice."""
from rig import *

c = Cluster({"a": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);\nCREATE QUERY q AS SELECT v FROM m;").form()
first, fed, console, exits = this_window(), {}, Console(c, "a-1", "q", this_window()), []
AGES = [None, 0, 2000, -2000, 15_000, 16_000, 600_000, 3_600_000, -60_000]
for node in c.nodes:
    agent = tool("agent.log", "agent", "--format", "jsonl", "--stream", "m", "--columns", "ts TIMESTAMP NOT NULL, v BIGINT", "--to", c.urls(), "--spool", "spool", stdin=subprocess.PIPE, bufsize=0)
    time.sleep(10)
    for turn in range(400):
        if turn == 100: c.kill(node)
        if turn == 250: c.start(node)
        age, v = random.choice(AGES), len(fed)
        row = {"v": v} if age is None else {"v": v, "ts": now() - age}
        for copy in range(random.choice([1, 1, 2]) if age and age > 5000 else 1):  # Equal rows are both owed.
            agent.stdin.write(json.dumps(row).encode() + b"\n"); fed[v] = (age, row.get("ts"), copy + 1)
        time.sleep(.04)
    agent.stdin.close(); exits.append(agent.wait(90))
    need(c.ready(*c.nodes), "a node did not come back")
need(console.flows(), "no windows")
status, lines = c.export("a-2", first - 3700, this_window() - 1, "m", 120)
need(status == 200, f"the export got {status} {lines}")
saved, shown, wrong = collections.defaultdict(list), collections.Counter(row["v"] for e in console.windows for row in e["rows"]), []
for line in lines:
    for row in line["rows"]: saved[row["v"]].append(row["ts"])
for v, (age, ts, copies) in fed.items():
    if age == -60_000: held = not saved[v] and not shown[v]
    elif age and age > 5000: held = saved[v] == [ts] * copies and not shown[v]
    else: held = len(saved[v]) == shown[v] == 1
    if not held: wrong.append(f"row {v}, {age} ms old at {ts}, fed {copies} times, is saved at {saved[v]} and shown {shown[v]} times")
say(len(fed), "rows; the agent exited with", exits, text_of("agent.log").splitlines()[-1])
conclude(wrong and (len(wrong), wrong[:5]) or exits != [1, 1, 1] and "it did not exit with 1")
