#!/usr/bin/env python3
"""An agent gets a backlog, which moves it onto shared connections. Then each node in turn is killed or frozen. Every row must count once.
--nginx: each node is behind an nginx with the manual's settings."""
from rig import *


class Tap(Link):
    """Counts the WebSockets that open through it."""
    upgrades = 0

    def pump(self, source, sink):
        try:
            if source.recv(12, socket.MSG_PEEK) == b"HTTP/1.1 101": Tap.upgrades += 1
        except OSError:
            pass
        super().pump(source, sink)


c = Cluster({"a": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY q AS SELECT v FROM s;").form()
ports = list(c.ports.values())
if "--nginx" in sys.argv: ports = [int(nginx([each]).split(":")[2].split("/")[0]) for each in ports]
tap, first, made = Tap(ports), this_window(), 0
agent = tool("agent.log", "agent", "--format", "jsonl", "--stream", "s", "--columns", "ts TIMESTAMP NOT NULL, v BIGINT", "--site", "a", "--source", "p", "--spool", "spool",
             "--to", ",".join(url + "/braid" * ("--nginx" in sys.argv) for url in tap.urls), stdin=subprocess.PIPE, text=True, bufsize=1)


def feed(seconds):
    global made
    for _ in range(50 * seconds):
        agent.stdin.write('{"v": %d}\n' % made)
        made += 1
        time.sleep(0.02)


feed(5)
for node, fault in [(node, fault) for fault in ("pause", "kill") for node in c.nodes]:
    tap.cut(); feed(20); tap.heal(); feed(5)
    say(Tap.upgrades, "WebSockets so far;", fault, node)
    if fault == "pause": c.pause(node); feed(8); c.resume(node)
    if fault == "kill": c.kill(node); feed(5); c.start(node); feed(10); c.ready(node)
    feed(8)
agent.stdin.close()
status = agent.wait(60)
need(Tap.upgrades, "the agent shared no connection")
shown = sorted(row["v"] for event in c.windows("a-1", "q", first, this_window()).values() for row in event["rows"])
verdict(int(shown != list(range(made)) or status != 0), f"the windows have {len(shown)} of {made} rows, through {Tap.upgrades} WebSockets; the agent exits with {status}")
