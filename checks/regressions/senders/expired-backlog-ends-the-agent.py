#!/usr/bin/python3
"""An agent is cut off from its site until the start of its backlog is older than the site keeps. It must name what is lost, go on, and be live
again within 20 s. --control keeps batches for long enough."""
from rig import *

c = Cluster({"ams": 3}, TOTALS, retention="1h" if CONTROL else "60s").form()
link = Link([c.ports[node] for node in c.nodes])
c.probe("ams", 1, "s", lambda: {"v": 1})
agent = tool("agent.log", "agent", "--format", "jsonl", "--stream", "s", "--columns", "ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR",
             "--to", ",".join(link.urls), "--source", "agent", "--spool", "spool", stdin=subprocess.PIPE, bufsize=0)


def measure():
    try:
        agent.stdin.write(b'{"v": %d}\n' % this_window())
    except OSError:
        pass


in_background(measure, 0.2)
time.sleep(8)
link.cut()
cut = this_window()
time.sleep(110)
if not CONTROL:
    c.await_expiry("ams", "s", cut + 40)
link.heal()
time.sleep(20)
last = this_window() - 3
status, batches = c.export("ams-1", last - 40, last)
need(status == 200, "no export")
lacking = set(range(last - 39, last)) - {row["v"] for batch in batches for row in batch["rows"]}
say(text_of("agent.log")[-400:])
conclude(agent.poll() is not None and f"the agent exited with {agent.returncode}" or lacking and f"{len(lacking)} of the last 39 s have no rows")
