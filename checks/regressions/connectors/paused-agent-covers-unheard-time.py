#!/usr/bin/env python3
"""An agent that follows a WebSocket feed is paused for 25 s, and the feed hangs up on it meanwhile.
--control lets it run, while the feed is away for as long."""
from rig.feed import *

c = Cluster({"ams": 3}, ROUTES).form()
feed = Feed()
agent = tool("agent.log", "agent", "--format", "ris-live", "--to", c.urls(), "--source", "ris", "--spool", "spool", feed.url)
feed.send(announcement("192.0.2.0/24"))
need(eventually(lambda: "1 saved" in text_of("agent.log")), "the agent did not start")
if not CONTROL:
    agent.send_signal(signal.SIGSTOP)
feed.away, began = True, now()
time.sleep(25)
feed.away, ended = False, now()
agent.send_signal(signal.SIGCONT)
feed.send(announcement("198.51.100.0/24"))
need(eventually(lambda: "3 saved" in text_of("agent.log")), "the agent did not go on")
status, batches = c.export("ams-1", began // 1000 - 5, this_window(), "route_changes")
need(status == 200, "the export failed")
covered = sum(max(0, min(batch["until"], ended) - max(batch["from"], began)) for batch in batches)
verdict(int(covered > 8000), f"the agent's batches cover {covered} ms of the {ended - began} ms in which it had no feed")
